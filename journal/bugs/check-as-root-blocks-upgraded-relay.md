# A check as root locked the relay out of its store

**Found by** a model that tested upgrades.

**Symptom.** After root ran `relay check` on a directory of release 0.1, the relay's own user got "Permission denied".

**Cause.** The check migrates the store, and the new files belonged to root with mode 0600.

**Fix.** A file that the store creates gets the owner of its directory. An existing name is never changed, since it may be a link.

**Test.** The case `check_as_root_blocks_upgraded_relay`.

**Cost.** Two `fstat` calls for each new file.
