# The final heads of format 2 omit the epoch

**Found by** a model that tested conversions on real processes.

**Symptom.** After an interrupted upload, a home refused a retired device's removal and epoch for good. 1,000 saved posts stayed
`awaiting_key`.

**Cause.** The device named its last message, whose past has neither its control posts nor its epoch.

**Fix.** It also names each own control post that is in the past of no later one. A home follows a post's `epoch` as it does
`previous`. Either half covers the epoch, so one upgraded side suffices for that.

**Test.** `tests/cases/conversion/format_2_final_heads_omit_epoch.py`.

**Cost.** Naming the heads visits the feed's control posts once.
