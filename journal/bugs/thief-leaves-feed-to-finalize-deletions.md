# thief_leaves_feed_to_finalize_deletions

**Found by** a model that tested the previous fixes.

**Symptom.** A stolen `manage` device left a feed, and then uploaded deletions. After the homes' period, no copy of the posts was
left.

**Cause.** Leaving deletes the feed on the person's other devices, which then neither have the posts nor learn of the deletions.

**Fix.** The homes suspend the expiry of a deletion that is concurrent with its author's departure, as they do after a revocation.
Delaying the deletion of a left feed would not help: the device cannot read the feed any more, and the thief can outwait any
delay.

**Test.** The case of this name.

**Cost.** If a person deletes a post on an offline device and leaves on another, the homes retain that post until the person
rejoins and deletes it again.
