# recover_claims_current

**Found by** a model that tested the operator's commands.

**Symptom.** Two homes failed in turn, and the third saved a post with a substitute. The third then failed, and the substitute lost its disk. After
`network recover`, the feed was current without the post, which the third home still had.

**Cause.** The new log continued from the last view of a reachable relay, and took it for the last view of all. In that view, one reachable home met
every pair of the acting set.

**Fix.** A recovery adds a gap for the lost views. Any two stores that may have adopted them may have acted: the unreachable ones, and the lost ones
whose run files do not rule it out. A tangle is affected only if those stores meet every pair of its last known acting set, since no store could
otherwise have become complete in a later interval. The gap has the encoding of an ordinary one, with a membership that has no views.

Two simpler rules were rejected. A gap for all tangles would end the currentness of feeds whose homes all run. A gap only where a run file shows a later
view would miss a substitute on a new machine.

**Test.** `tests/cases/fleet/recover_claims_current.py`, and `recovery.rs` in the relay's fleet tests. The model has walks that lose views, and
finds a recovery without the gap.

**Cost.** After an absence and a new machine among three relays, the recovery alone no longer makes feeds current: the absent relay must return
or be removed. `three_relays_need_a_recovery_after_an_absence_and_a_new_machine` had expected the opposite, in a state that the relays cannot tell from
that of `a_second_new_disk_does_not_hide_the_views_of_the_first`. It now expects both steps.
