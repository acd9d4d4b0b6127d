# root_command_blocks_daemon_start

**Symptom.** After root had run `doctor`, the user's daemon could not write `api.reserve`. A failed `fchmod` was fatal too, and so was a full disk
without that file.

**Fix.** Every file in the data directory gets the directory's owner. A reserve that cannot be used is replaced instead of changed. On a full disk
`api.json` is a symbolic link to the runtime directory.

**Test.** The case of this name.
