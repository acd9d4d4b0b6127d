# reader_quota_blocks_reupload

**Found by** a model that tested the previous fixes.

**Symptom.** After both homes of a feed with 2,000 members had lost their disks, a late member could not upload a saved post
again.

**Cause.** Until an upload reached its uploader's grant, all identity posts in it counted against the readers' 512 KiB a day.

**Fix.** Other people's identity posts count there only if those people are readers or former members. A writer could upload as
much as content, and the posts of an identity that never had a role stay held until an admin's grant links them. Over 512 KiB of
readers' posts before the uploader's grant still exceed the quota.

**Test.** The case of this name.
