# failed_publish_leaves_epoch

**Found by** the simulator, seed 11421103 at 31b5169.

**Symptom.** `publish` failed because the device's key was revoked, and `unsaved_count` had grown. The signed post was an epoch's
announcement. No message was signed, so the error was right.

**Cause.** `encrypt_bodies` checks the right to post, inserts an announcement, and then signs the messages. That insertion also
releases the feed's held posts, and a revocation among them fails the last step. In the seed, a post that links the revocation had
been submitted 15 ms earlier.

**Fix.** If the feed has held posts, the announcement is first inserted into a fork of the graph, and the planned post is checked there.

**Rejected.** Signing the announcement and the messages as one batch would publish them under an epoch that the released revocation has
made unusable.

**Test.** `a_publish_that_a_held_revocation_forbids_signs_no_epoch`.
