# rollback_then_upgrade_hangs_feed

**Found by** a model that tested the upgrade.

- **Promises:** a store with a newer format is refused and left unchanged (docs/development/storage.md, "Files"; docs/development/testing.md, "Pinned
  formats"). "All releases of protocol 3 work together" (docs/operations/upgrading.md). Connected peers converge within 10 s. No document
  warns against a rollback.
- **Symptom:** 7edd28b opens an upgraded directory without a complaint. After it has compacted once and the new release runs
  again, the next restore of a post that was restored before the rollback hangs that feed for good.
  - On a device, every read of the feed and `GET /v1/feeds` never return, also after a restart, and the daemon uses a whole core.
  - On relays that were rolled back, new posts of the feed get 504 from `?wait=saved`, `network status --wait` fails, and the
    relays spin.
  - Nothing is logged.
- **Frequency:** every run of the script, and one run of the same steps on three relays. A random load with a rolling upgrade,
  rollback and upgrade hung all three authors. The control passes.
- **Cause:** two defects.
  1. `Table::Releases` (`crates/tangle-store/src/index/schema.rs:174`) is a new kind of blob, but neither the store's version nor
     the index's layout version changed. 7edd28b's compaction cannot decode those records, copies none of them, and deletes the
     segment. Their index rows stay, and name the deleted file.
  2. Reading such a row never ends. `read_cached_at` (`disk/file.rs`) answers `WouldBlock` for a file that is not open, so the call
     is parked. The prefetch job gets `ENOENT`, which counts as damage and not as an error (`finish_load` in `store/loading.rs`: "The
     repeated call finds any damage itself"). The repeated call gets `WouldBlock` again. `strace` shows the endless
     `openat("store/00000009.log") = ENOENT` under `update_markers`.

**Fix.** The store's version is 3, which 7edd28b refuses. A job that finds data gone records that for the repeated call, which then
treats it as damage.

**Test.** `opening_raises_version_2_and_a_check_does_not` and `a_parked_read_of_lost_bytes_ends`, in `crates/tangle-store/tests/store`.

**Cost.** An upgraded directory cannot go back to 7edd28b.
