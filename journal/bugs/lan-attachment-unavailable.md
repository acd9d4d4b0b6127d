# A file did not download from its running author

**Found by** a model that stressed a local network of 8 members.

**Symptom.** Without relays, a download failed after 30 s unless the reader was the author's neighbor in the feed's tree.

**Cause.** A device asked only its open channels for a file. Their peers fetch files on demand too, and so lacked it.

**Fix.** A request without progress makes the device open temporary channels: to the author, then to every other reader. It asks a
neighbor again when that returns. If the author is in the tree but cannot be dialed, the device asks the next member on the path to fetch
the file, and that member searches in the same way.

**Rejected.** Letting every peer fetch what it is asked for would copy each file to all members.

**Test.** The case of this name, and the three tests of files in `overlay.rs`, which were added with the fix.

**Cost.** A file that nobody has costs one connection to each neighbor, and again every 30 s while somebody waits for it. Members on a
path store the file. A device of an earlier release does not fetch for others.
