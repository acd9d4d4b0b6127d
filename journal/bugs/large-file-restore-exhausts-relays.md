# Restoring a large file cost the relays several times the CPU of its upload

**Found by** a model that tested restores. After `delete --undo` of a post with a 50 MB file, `sync` took 100 s on loopback.

**Cause.** Each request, answer and supply of a slice scanned the index rows of all slices of its post, up to 2,048. An upload did that
too. A restore has all rows from its start, adds a download, and also scanned one tombstone for each earlier version of its release.

**Fix.** The index caches the keys of the parts and the releases of up to 32 such tables, and updates them with each row.

**Test.** `a_transfer_scans_the_slices_of_a_post_once_and_sees_their_changes` counts disk reads: 4 for each call, and 32 without the
fix. The finder's script compares CPU times, which depend on the load, so it is not among the cases. With 30 MB on a loaded machine,
it measured these for the three relays together:

| CPU time | Upload | Restore |
| --- | --- | --- |
| Before, one run | 11.0 s | 40.2 s |
| After, two runs | 2.1 and 2.5 s | 5.1 and 6.4 s |

**Cost.** The cached keys. Each call still copies its post's set of IDs in memory.
