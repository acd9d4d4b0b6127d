# catch_up_waits_for_unreadable_relay

**Found by** a model that tested disk faults on relays.

**Symptom.** A relay that returned, or had an empty disk, stayed "catching up" while one home's reads failed or hung, although the
intact home had offered the same posts.

**Cause.** The source of a fetch was the first home with an open offer. A refusal left that offer open, so each retry chose the same
home. A hung channel counted as the tangle's one running fetch, so no second source was opened.

**Fix.** Sources that have not failed come first, and among them those without a disk fault. Failed sources take turns, since each may
have the only readable copy. A channel from a relay with a disk fault no longer counts as the running fetch, and a relay's withdrawal
makes the tangles that it has offered choose again.

**Cost.** A relay that has withdrawn but can still read, as with a full disk, may send posts that a second source sends too.

**Test.** `tests/cases/fleet/catch_up_waits_for_unreadable_relay.py`, also with `--wipe` and `--hang`.
