# The last copy of a tangle

## The problem

With 4 of 40 relays killed 7 s apart and 2 starved, the p99 of a reconnect was 62 s at 8695c04b: some feeds lost all three homes before a
substitute had them. That run's samples show why.

| | Measured or counted |
| --- | --- |
| Tangles that one pair of dead homes leaves with one copy | 0.47%: 4,000, with 410,000 entries of about 380 bytes |
| Entries for each acting substitute at the second, third and fourth death | 11,000, 22,000 and 33,000 |
| A relay's ingest during the setup | 35,000 entries/s, so the limit is under 1 s for each death |
| Its copies during the fault | 2,800 entries/s on average, for 80 s |
| The idle share of five sampled loops | Mostly 10% to 45%. The pacer grants little below 25%, and each death also moves 10,000 devices |

The copy that decides whether a feed survives was background work like any other. It shared the idle time with the copy to a second substitute,
started 1 to 10 s late, and had a floor of 64 KiB/s.

## The rule

`replication/copy_plan.rs` gives the copy to an acting substitute one of three priorities, from the states of the homes and the number of absent relays.
Both ends evaluate it, so no message is new. A second copy has its own slots, goes ahead of the other copies, and has a floor of 3 MiB for each second of CPU time.

| Option | Verdict |
| --- | --- |
| Only start at once | Built. It fixes clean shutdowns, but 29 of 46 tangles were still lost with deaths 7 s apart, at 40% of the sizes below |
| Also the floor of urgent copies, 512 KiB/s | Built. It kept six tangles of 1,500 posts, but the counts above need 2 to 4 MB/s. Replaced |
| A floor of 3 MiB/s, only in a direction in which such a copy waits | Kept |
| That floor after any failure | Not built. After the loss of two zones of five, over a third of the tangles have one copy, and such copies once fed [a collapse](metastability.md). Past a fifth of the relays, the old pacing applies |
| A third copy of all tangles at the first death | Not built. With a tenth down it moves 27% of the tangles, against 3% |
| No copy to the second substitute | Not built. It would halve the background work, but new posts, receipts and the status all expect three holders |
| Followed feeds first | Not built. Only the source knows the followers, and all second copies of one death now take a few seconds |

`measure_tangles_that_lose_all_copies` runs 40 saturated relays in virtual time, and kills four. It stores only the 46 tangles whose homes all die, with the
sizes of the city's feeds and 90,330 posts. So the sources that die have about their real number of entries, but those are smaller than the city's, and the
receivers have less to do. "Before" is the same build with every priority set to the lowest. Each figure is from the one deterministic run.

| Deaths | Tangles lost before | After | Not current 3 s after a death, beside a whole copy |
| --- | --- | --- | --- |
| 3 s apart | 45 | 0 | 1 before, 0 after |
| 7 s apart | 45 | 0 | 0 |

On 40 machines at fd626e23, the same four deaths lost no feed, and the slowest reconnect took 3.5 s. That is one run. The p99 stayed at 60 s once two more relays were starved.

Processes on one machine gave no clear result, since ten relays and the load shared two busy cores. With 871,000 entries and two relays killed, 566 second copies
of 28 MiB ended after a median of 0.7 s, 90% after 1.9 s, and the largest, of 4.5 MB, after 7.2 s, with those cores saturated. A third death 3 or 6 s after
the second still left a feed without a copy. That build had windows of 64 KiB for second copies, which now have the usual window. We have not measured that change.

## A whole copy that was not complete

That measurement also found tangles that had a whole copy and were not current. We did not trace them, but the code had two ways to that. Only an acting
store asked for its source's complete view, although the second substitute may finish first. And the request and its answer each waited for a tick of 250 ms.
Both are gone. A source that dies within a round trip of the copy's end still leaves its substitute incomplete.

## Wrong guesses

- That any healing link should defer all second copies. Starved relays time out and return all the time, so only a home's own timeout counts.
- That an acting substitute should always copy at once. A fleet that starts one relay a second then copied tangles for homes that were about to start.
