# leading_short_texts_block_early_eviction

**Found by** a model that tested the fix of [unfollow_frees_nothing_on_full_disk](unfollow-frees-nothing-on-full-disk.md).

**Symptom.** On a full disk, unfollowing a feed of 300 short texts and 10 MB of long ones freed nothing, and neither did any later unfollow.

**Cause.** Early erasures went in log order. The records of short texts take more than their zeroing frees, so they used up the reserve
file's space before the first long text, and then blocked the queue.

**Fix.** An eviction looks up where the bytes lie, and groups adjacent ones. Only a group that covers more whole blocks than its records
take goes early. The lengths alone do not tell: texts that arrived one by one are not adjacent.

**Cost.** Each step of a sweep reads its records' metadata once more. The estimate assumes blocks of 4 KiB.

**Test.** `tests/cases/storage/leading_short_texts_block_early_eviction.py`.
