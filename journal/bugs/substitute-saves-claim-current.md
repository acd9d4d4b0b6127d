# substitute_saves_claim_current (a limit)

**With the [fleet log](../fleet-log.md).** Suspension is gone. A save counts exactly if two acting stores signed it in one interval. [relays.md](../../docs/specification/currentness.md) states the limit. The rest of this file describes the inference before the log.

**Found by** a model that read the documents.

**Symptom.** An author and two of five relays, neither a home of the feed, are behind a partition. The two save a post. A reader on the
other side connects later, and is current without it.

**Cause.** Any two relays may save a post, while a read asks only two homes. The two sets need not intersect.

**What any fix must cost.** Let two relays X and Y be unreachable, and compare two histories:

1. They have lost power.
2. They run behind a partition, where an author has put a post of the feed on both disks.

The reader and every relay that it reaches get the same bytes in both, for any length of time. By promise 1, the second history's post is
saved whether or not X and Y sign receipts, so refusing to sign only makes the author's status wrong. If they store no post of other relays'
feeds, the devices behind the partition cannot converge through them, against promise 5. So a fix that keeps the promises calls no feed of
the network current in the first history, whichever two relays those are. No timeout may end that, since the post stays saved.

Such a fix exists, so this is no impossibility. By calculation, two or more of 200 relays with independent availabilities of 99% are down 60% of the time.

**Attempts.** [Three earlier ones](currentness-misses-unseen-saves.md#attempts) restricted receipts, or ended currentness for any two
unreachable relays. A fourth doubted only the usual sign of a partition: no read was current while two relays that fell silent within 3 s
stayed unreachable. It ended the expected failure. But with one zone of three silent, 0 of 12 feeds became current, in place of all 12,
although each had two intact homes. By reading, it also misses two relays that are cut off one after the other, or that start behind the partition.

**Why it was not kept.** It causes a worse bug. Without currentness `tangle sync` fails, and by reading a recovery does not complete, and
key notices and members' departures wait. One zone's outage would do that to every person. In the present bug, nothing is lost, and
the post arrives when the partition ends.

**Tests.** `two_substitutes_behind_a_partition_hide_no_saved_post` is the expected failure.
`feeds_are_current_while_one_zone_is_silent` is what the fourth attempt broke.

**With a suspended home.** The simulator's seed 13004213 at 5972cb8 is this bug too. One home was absent for weeks, returned behind a partition,
and saved a post with the second. The third still took it for suspended, and formed a quorum with two substitutes, 0.1 s after the partition's end
and before the relays had reconnected. It cannot tell that from two dead homes, which is the case that suspension exists for. No fix was tried.
`a_suspended_home_that_returns_behind_a_partition_hides_no_saved_post` is the expected failure.
