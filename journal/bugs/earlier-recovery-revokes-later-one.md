# earlier_recovery_revokes_later_one

**Found by** a model that tested the clients.

**Symptom.** A laptop was recovered without a network and put away. When it first connected, it revoked the phone of a
later, complete recovery.

**Cause.** A deferred recovery revoked every key that did not descend from its own.

**Fix.** Recoveries that did not see each other are ordered by the timestamps of their `add_key` posts, which only the
recovery key signs. The earlier device revokes itself, and the device of a complete recovery revokes it too. The first
device is never taken for a later recovery, so a clock that was reset does not spare it.

**What remains.** The earlier key is a valid `manage` key until one of the two has seen the other, so a thief who has it, or
an older release, can still revoke the later key. Format 1 cannot revoke a key that it has not seen. A wrong clock can
invert the order; the revoked device says so, and another recovery repairs it.

**Cost.** One more stored setting.

**Test.** `a_complete_recovery_prevails_over_an_earlier_one_without_a_network`, and
`tests/cases/keys/earlier_recovery_revokes_later_one.py`.
