# partitioned_peer_serves_revoked_key

**Found by** a model that reviewed or tested the documented limits. It is a [stated limit](../../docs/specification/authorization.md#limits-that-the-promises-force).

**Symptom.** A member who is cut off serves a key whose revocation it lacks.

**Why no fix exists.** The member receives the same bytes whether or not the key was revoked beyond the partition. Refusing in both
histories ends direct sync without relays, which the product promises for weeks offline. A lease would only bound the exposure by
that same time.

**What narrows it.** A home can be cut off too, and a confirmation counts only the reachable ones. The report of a revocation now names
the others, so that the owner knows where the key still works; the device computes the homes from its roster for that
(`a_confirmed_revocation_names_the_home_that_lacks_it`). That shortens no exposure.

**Test.** `tests/cases/local-network/partitioned_peer_serves_revoked_key.py`, an expected failure.

**Independent check.** By a model that had not written the argument. The argument is sound for a member who is cut off, and promise 5
needs that member to sync directly. It does not cover the rest of the bug: a home that is cut off, and a provisional relay. Relays need
not work for weeks offline, so a home without a majority could withhold new members-only posts, as a starting relay does. That costs
availability and was not tried. Approved for members only.

## An attempt for a home that is cut off

A prototype restarted the withholding of a starting relay whenever half of the relays were silent. It was run once on the virtual network, with
one of three relays cut off, and was not kept. The readers connected 20 s after the cut, and a member then posted.

| Reader of that post | Result |
| --- | --- |
| The revoked device, through the relay | No post in 60 s |
| An honest device, through the relay | No post in 60 s |
| The revoked device, in a direct sync with that member | Gets the post |

So this is no impossibility: it stops a thief who reaches only the relay. The relay receives the same bytes when nobody was revoked, or
when the other relays have crashed. It would therefore end all members-only delivery on the smaller side of every partition, and on the last relay
of an outage. A time limit on that would limit the protection equally.

By reading, the prototype also left two gaps. A channel that is already live bypasses the withholding. And a revocation is confirmed when the
other side finds the home unreachable, after 2 s in that run, which can precede the home's own detection. Closing that needs leases that each
confirmation waits for. Neither was built.

**A provisional relay** is covered by the argument for members. It exists only to forward posts while no other relay is reachable, so
withholding in that state would remove it.

## Why a home that is cut off keeps serving

Of three relays, two fall silent. A writer and a laptop reach the third, and the writer posts. Compare two histories:

1. The two relays are destroyed, a fault that promise 1 covers. Nobody is revoked.
2. They run behind a partition, and confirm the laptop's revocation.

The third relay, the writer and the laptop get the same bytes in both, for any length of time. In the first, they are connected peers, and
promise 5 requires the post on the laptop within 10 s. So every fix, a lease included, breaks that promise for all members-only feeds on the
smaller side. The remaining choice is to confirm no revocation until every relay has it, which changes the report and not the exposure.

A model that had not written this argument checked it against promises 1 and 5, and found that it stands.

**The end of a partition** could have widened the exposure, if the returning relay sent the other side's posts before it had the revocation.
It did not, for a reader and a writer on each of five relays, so nothing was changed.
`a_relay_that_returns_from_a_partition_sends_a_revoked_key_no_post_of_the_other_side` keeps that, and
`a_partitioned_home_sends_a_revoked_key_no_post` is the expected failure.
