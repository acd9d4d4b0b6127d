# partitioned_admins_exceed_invite

**Found by** a model that reviewed or tested the documented limits. It is still open.

**Symptom.** Two admins who cannot reach each other both admit an invite's last use.

**Why no fix exists.** Neither can tell a partition from the other being switched off. Any admin may answer alone, also without
relays, so both answer. A quorum or a single answerer would keep the count, and give up that availability. Voiding one grant
afterwards by rule would change verdicts of post format 1, and the person would already have read the feed.

**Test.** `tests/cases/partitioned_admins_exceed_invite.py`, an expected failure.

**Independent check.** By a model that had not written the argument. Not approved as an impossibility. The argument shows only that an
exact count and answers by any lone admin exclude each other, and none of the five promises needs the latter. One answerer for each use
is a fix that costs availability, and was not tried. Removing the excess member needs no new verdicts either: an admin's device can sign
an ordinary `revoke` once it has both grants. The argument omits admissions after a withdrawal, refusals by a former admin, and a request
that stays pending because its issuer lost the invite.
