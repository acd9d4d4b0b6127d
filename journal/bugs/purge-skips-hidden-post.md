# A purge skips a hidden post

**Found by** a model that tested real processes.

**Symptom.** A post that another admin had hidden after the first revocation stayed `hidden`, so members kept its text and new
followers downloaded it.

**Cause.** Any change of the visibility after the first revocation counted as a restore.

**Fix.** Only the first change that follows a removal counts as a restore, and only if it is after the revocation that the purge
itself signed. So neither hiding a post nor showing a hidden one overrules a purge, and a post that is restored and then hidden
stays restored.

**Test.** `purge_skips_hidden_post`, and `only_a_restore_overrules_a_purge`.

**Cost.** A second purge of one person also removes the posts that were restored since the first.
