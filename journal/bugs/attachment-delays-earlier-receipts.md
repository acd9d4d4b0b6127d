# A large file delayed the receipts of earlier texts

**Found by** a model that tested the released programs in plain use.

**Symptom.** Of 1,000 texts that preceded a file of 50 MB, 186 were unsaved 10 s after the relays had them. One more was saved
each second.

**Cause.** The device asks for its newest post, whose receipt waited for the file. Each repeat added only the oldest unsaved post.

**Fix.** If the home has committed all posts and the requested one stays without any receipt, the device [names each
post](unfinished-upload-slows-saving.md).

**Test.** The case of this name, and `a_committed_post_without_a_receipt_makes_the_requests_name_the_earlier_ones`.

**Cost.** Those texts wait for two repeats of the request, about 2 s.
