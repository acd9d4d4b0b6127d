# missing_tombstones_stall_relay

**Found by** a model that loaded one feed with attachments and deletions.

**Symptom.** Hundreds of them a second stalled a relay for seconds.

**Cause.** Each fetched attachment and each deletion leaves a tombstone in the table of entries that lack bytes. The index
remembered only where the newest missing entry was. Each new attachment moved that mark to the end of the log, and the next scan
passed all of the feed's tombstones again, on the node's thread. Every commit and receipt makes such a scan.

**Fix.** The index remembers in memory the ranges in which a scan found nothing, and later scans skip them. Putting a row splits
its range, and a rebuilt index forgets all of them.

**A second bug.** If the scan's read failed or had to wait, it returned an uncommitted demand for an older entry as the newest
missing one. The index remembered that, and so hid newer missing bodies from fetches and from a receipt's coverage. The scan now
returns the error first.

**Failed attempts.** A test that counted disk reads passed without the fix: the tombstones are mostly in memory, and those of
plain bodies cancel at once.

**Cost.** One map entry for each gap of at least 32 entries between missing ones. The first scan after a start passes the tombstones once.

**Test.** In `tangle-store`, `a_new_header_does_not_repeat_the_scan_of_the_tombstones_of_fetched_bodies`: beside 8,000 tombstones, a
scan took 1.9 ms and now takes 3 µs. The stall of a real relay was not measured again. The second bug has
`a_failed_read_during_a_pending_demand_hides_no_newer_missing_body`.
