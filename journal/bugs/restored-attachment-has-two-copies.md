# After a restore the author's device lacked the file

**Found by** a model that tested texts, keys and permissions.

**Symptom.** After `delete` and `delete --undo`, the loss of two relays' disks destroyed the file of a saved post.

**Cause.** The deletion erased all parts on the device, and the restore demanded only the common one.

**Fix.** The device that restores a post, and the one that signed it, demand all of its parts.

**Test.** The case of this name.

**Cost.** A restore downloads the post's files and uploads them again, also on an admin's device.
