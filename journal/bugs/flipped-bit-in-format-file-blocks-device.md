# flipped_bit_in_format_file_blocks_device

**Found by** a model that tested damaged stores. The data loss was found while fixing it.

**Symptom.** One flipped bit in `store/format` made every command fail, `doctor --repair` too. Worse, a digit damaged to `1` made a store
of format 2 migrate, which deleted its packs, catalog and segments. A digit damaged to `2` made a store of format 1 open as damaged.

**Cause.** The file has no checksum, and it alone decided the version.

**Fix.** Version 2 with a catalog is trusted. Otherwise the other files decide: a snapshot or an intact frame of format 1 means
version 1, and else a catalog means version 2. Opening rewrites the file, and a check reports it. A missing file still means an
incomplete backup.

**Limit.** A digit damaged to one from 3 to 9 gives exactly the file of a later version, whose other files this version cannot judge.
That store is refused and left unchanged, as `newer_store_is_refused_untouched` requires. It is 2 of the file's 120 bits.
[A later fix](damaged-format-digit-blocks-store.md) removed this limit.

**Cost.** One more directory listing and one more read of 15 bytes for each open. A damaged file costs a read of the segments.

**Test.** `tests/cases/damage/flipped_bit_in_format_file_blocks_device.py`, the last two tests in
`crates/tangle-store/tests/store/migration.rs`, and the test of each damaged byte in `damage.rs`, which now includes this file.
