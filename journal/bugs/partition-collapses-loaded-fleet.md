# partition_collapses_loaded_fleet

**Partly fixed.** [saturated-healing.md](../saturated-healing.md) has the measurements, and what is left.

**Found by** a model that pushed the system to its limits.

**Symptom.** Twenty relays that share a core at 60% had not converged 80 s after a partition of 20 s.

**Cause.** Optional work filled the event loops, so that the fleet log could not include the returned homes, whose absence caused that work.

| Work | Fix | Test |
| --- | --- | --- |
| Copies took the wait for a core as idle time | Idle time and the copies' guarantee follow the thread's share of a core | `the_wait_for_a_core_is_not_idle_time` |
| Catch-ups shared one budget with the copies, which overdraw it | A budget of their own | `repairs_and_copies_do_not_wait_for_each_others_debt` |
| A home at which a device waited copied the whole tangle to two substitutes | The home opens such a channel only if it needs their posts | `a_device_that_waits_at_the_last_home_causes_no_copy` |
| A partial copy of a feed with any edit was finished, and then dropped | Only a recipient that bans bytes asks for that | `a_partial_copy_of_a_feed_with_an_edit_is_handed_off_unfinished` |
| Each gateway reopened 16,384 channels of background devices a second | That rate follows the idle time | `a_saturated_gateway_reopens_fewer_channels_of_devices_in_the_background` |
| Each scan and timer evaluated all waiting reads in one step, and offers opened graphs | Slices in turn; an offer has heads only if the graph is open | Only the case |
| One read from a busy link outlasted the budget of all links, so the log lost its leader | Smaller reads and a larger budget on a shared core | Only the case |

**Cost.** A saturated gateway reopens 2,048 channels of background devices for each second of CPU time, so those converge later.
On a relay that shares its core, copies to substitutes are slower.

**Test.** `tests/cases/overload/partition_collapses_loaded_fleet.py`, which still fails: the devices converge after 24 to 28 s, or about 10 s with two cores.
