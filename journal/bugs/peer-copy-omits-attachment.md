# A post was "on another device" that lacked its file

**Found by** a model that tested direct syncs without relays.

**Symptom.** After a direct sync, `has_peer_copy` was true for a post with a file. The author's device was lost, and the other
device had only the text.

**Cause.** A peer's `Committed` report covers the causal past of one post. Files travel on demand, so it says nothing about them.

**Fix.** The author finds the posts with files among those that a report covers, and counts each only after a `FilesCommitted`
report, which a device sends when it completes a post's files. The check is the author's, so it holds with peers of earlier releases.

**Test.** The case of this name, and `a_post_has_a_peer_copy_only_once_the_peer_has_its_file`.

**Cost.** The author reads each unsaved post once when a peer reports it. A copy stays unknown if the peer has an earlier release, or
completes the files while it has no channel to the author.
