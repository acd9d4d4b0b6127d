# A gateway releases a save that does not count, while it could do better

**Found by** a model that read `Save::evaluate_stamps`.

**Symptom.** A device called a post saved, and a later reader could be current without it, although the author reached the relays that mattered.

| Path | Fix | Test |
| --- | --- | --- |
| A gateway that knows no log released all receipts. Two wiped relays behind a cut saved a post for an author who reached its homes | The device first tries the unconnected homes, unless the gateway's store is from before the log | `an_author_who_reaches_the_homes_gets_no_save_from_two_wiped_relays_without_a_log` |
| Two incomplete acting stores saved after 1 s, while a connected pair of the previous interval had not adopted its end | The receipts wait until all connected holders are fenced | `incomplete_stores_save_no_post_while_an_earlier_pair_is_connected_and_not_fenced` |
| With one acting store left, two other relays could save before that one had the post | The receipts wait for it | None. In our attempt that store served the upload, and so always had the post first |

A post on two acting stores needs no complete one once the earlier intervals are fenced: every read of their interval meets one of the two, and so
does every store that becomes complete in a later one. So the second path waits for the fence, which takes one write, and not for a copy.

**Cost.** Such a save waits up to 4 s longer. Past that it is released, since "saved" must not be withheld without end.

## The receipt of a wiped relay

A device gets one receipt, that relay loses its disk, and a second relay signs while no other is reachable. The post is then saved with one copy.
The device and the second relay get the same bytes as if the first had only stopped, so the only fix is never to add receipts of different times. Relays that are reachable
only in turn would then never save a post that both have. If the wiped relay or any third one is reachable, it signs too.
`the_receipt_of_a_wiped_relay_does_not_count_towards_a_save` is an expected failure.
