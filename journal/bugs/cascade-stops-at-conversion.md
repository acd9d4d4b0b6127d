# A cascade stops at a conversion

**Found by** a model that tested conversions on real processes.

**Symptom.** An appointee of the cascade's subject lost its role, and the members whom it had added since the conversion stayed.

**Cause.** Each tangle was evaluated alone. In the successor the appointee's grant was the owner's copy, which derived from
nothing.

**Fix.** A copy inherits the origin of its original. The tangles are evaluated in turn until neither result changes. See
[converted-feed-roles.md](../converted-feed-roles.md).

**Test.** `tests/cases/conversion/cascade_stops_at_conversion.py`, and `a_cascade_removes_the_same_members_as_in_a_plain_feed`.

**Cost.** An evaluation in a converted feed takes at least three passes over its grants in place of one.
