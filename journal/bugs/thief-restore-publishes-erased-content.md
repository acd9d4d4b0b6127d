# A revoked device's restore published what it never had

**Found by** a model that tested texts, keys and permissions.

**Symptom.** A member who was offline during the deletion supplied the text and the file to the homes. A thief who had only the
text released the file with it.

**Cause.** There were three. A store that got a deletion and its restore together never withheld anything. A home asked a
returning peer for the bytes before that peer had the deletion. And the common part released all parts.

**Fix.** A store withholds the bytes in the first case too. A request for restored bytes follows `RequiredErasures`, and a peer
without that change answers with nothing. Each part is released only by its own upload.

**Test.** The case of this name in both variants,
`a_deletion_that_arrives_with_its_restore_withholds_the_body_until_it_is_supplied` and
`a_revoked_keys_restore_releases_no_file_that_it_lacks_and_the_authors_own_does`.

**Cost.** One channel message, which older peers skip, so those still supply the bytes. Feature 12: an older device uploads no
files when it restores, so its common part releases them if its key is live. A device that syncs a restored post fetches its text
a second time.

**Failed attempts.** Withholding alone left the case failing, which showed the second cause.
The first version also never fetched the files on a home that got the common part last, since its retained parts counted as missing
only from then on. A run with a device of the previous release showed it; `a_home_that_was_cut_off_during_a_restore_releases_the_file_too` pins it.
