# A member who returns to a converted feed gets one tangle

**Found by** a model that tested conversions on real processes.

**Symptom.** After leaving or unfollowing and then joining, a member was current without the other tangle.

**Cause.** A device followed the other tangle only when it first stored the link or the claim.

**Fix.** Each follow on this device marks the tangle, and its next review follows the other.

**Test.** `tests/cases/conversion/rejoined_member_lacks_half_of_converted_feed.py`.

**Cost.** None measured.
