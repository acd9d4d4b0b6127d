# restore_counts_as_saved_early

**Found by** a model that read the code.

**Symptom.** A post with a lost edit is restored, and the serving home is cut off from the other two before the upload. The restore
counts as saved. After that home loses its disk, the post is `missing`.

**Cause.** A receipt for headers said nothing about the bytes that its relay had. The device counted any two once it had finished its
exchange with the serving home.

**Fix.** Such a receipt lists claims: which texts and files its relay serves, and which it withholds. It counts only if the relay serves all
that the device has, and retains nothing that the device may still fetch.

**Rejected by reading.** Counting only the receipts that are requested after the exchange. Receipts have no nonce, and a home cannot know that
another is about to pass bytes on.

**Cost.** Up to 64 bytes for the message, and 32 for each edit. If the serving home refuses a copy that the others retain, as with a
shorter retention setting, the restore stays unsaved until the device uses another home or those copies expire.

**Limit.** The device checks the message and its newest 256 edits in the restore's past. The files of a post have one claim together,
so no claim covers them if one is lost. Such a post never has `is_saved`.

**Test.** `a_restore_with_a_lost_edit_is_saved_only_once_two_homes_serve_the_other_texts`.
