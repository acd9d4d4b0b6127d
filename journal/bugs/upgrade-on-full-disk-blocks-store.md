# upgrade_on_full_disk_blocks_store

**Found by** a model that tested the store's fixes.

**Promise.** STORE-1 (docs/development/storage.md, Failures): on a full disk, reads, `export` and `unfollow` work. CHANGELOG.md says that only a migration from format 1 needs free space.

**Symptom.** A device of 7edd28b has a full disk, and is upgraded. `log`, `export`, `sync`, `doctor` and `feed unfollow` all exit 1 with "store I/O failed: No space left on device", and a hint about unreadable sectors. So the users whom the full-disk fixes are for cannot reach them. Every run. Relays open their stores through the same code.

**Cause.** `prepare_store` (`crates/tangle-store/src/format.rs:77`) fails if `write_format_file` does, which creates a temporary file. The 8 KiB `reserve` file is there, and is not used.

**Earlier versions.** A regression of 373745d: the build before it passes.

**Fix.** The upgrade overwrites the version's digit in place.

**Test.** `tests/cases/upgrades/upgrade_on_full_disk_blocks_store.py`.

**Cost.** None.
