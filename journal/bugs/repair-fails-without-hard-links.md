# repair_fails_without_hard_links

**Found by** a model that tested the commands.

**Symptom.** On a file system without hard links, `doctor --repair` could not replace an unreadable file, and advised itself.

**Cause.** It kept the original by a hard link, so that the store's name never vanished.

**Fix.** The copy gets the name `NAME.replacement`, and two renames follow. Opening the directory completes them after a crash.

**Tests.** The case of this name, and `an_interrupted_replacement_is_completed_or_undone`.
