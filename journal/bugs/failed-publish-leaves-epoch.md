# failed_publish_leaves_epoch

**Found by** the simulator, seed 11421103 at 31b5169.

**Symptom.** `publish` failed because the device's key was revoked, and `unsaved_count` had grown. The signed post was an epoch's
announcement. No message was signed, so the error was right.

**Cause.** `encrypt_bodies` checks the right to post, inserts an announcement, and then signs the messages. That insertion also
releases the feed's held posts, and a revocation among them fails the last step. In the seed, a post that links the revocation had
been submitted 15 ms earlier.

**Open.** No fix was tried. Signing the announcement and the messages as one composition would change every caller of
`encrypt_bodies`, and the stray post is harmless.

**Test.** `failed_publish_leaves_epoch` is an expected failure.
