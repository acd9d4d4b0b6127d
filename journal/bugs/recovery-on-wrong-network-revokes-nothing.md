# recovery-on-wrong-network-revokes-nothing

**Found by** a model that tested the fixes

**Symptom.** A recovery that was repeated in place with another network's ticket reported success, and the stolen key
stayed live.

**Cause.** The check for an unknown identity was skipped in place, so that an identity that had never been online could
join a network.

**Fix.** The check applies in place too. `--defer-revocation` states that the network is the identity's first.

**Cost.** That first join needs the flag; `a_recovery_without_a_network_joins_one_only_with_the_phrase` tests it.

**Test.** `tests/cases/keys/recovery_on_wrong_network_revokes_nothing.py`, which its finder saw fail before the fix.
