# app_attachment_is_not_forwarded

**Found by** a model that tested the local network.

**Symptom.** The file of an app's post could not be downloaded through an intermediate member.

**Cause.** The tree's topology has only device keys.

**Fix.** The request goes towards the key that added the app key. A key that a recovery in place has replaced still has no route.

**Test.** `the_file_of_an_app_is_forwarded_by_an_intermediate_member`.
