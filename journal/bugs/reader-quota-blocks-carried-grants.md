# reader_quota_blocks_carried_grants

**Found by** a model that tested the previous fixes.

**Symptom.** A writer who brought 2,000 offline grants to the relays was refused under the readers' quota.

**Cause.** Until an upload reached its uploader's grant, all identity posts in it counted against the readers' 512 KiB a day.

**Fix.** Other people's identity posts count there only if those people are readers or former members. A writer could upload as
much as content, and the posts of an identity that never had a role stay held until an admin's grant links them. Over 512 KiB of
readers' posts before the uploader's grant still exceed the quota.

**Test.** The case of this name.
