# offline_revocation_loses_read_state

**Found by** a model that tested the previous fixes.

**Symptom.** A device that revoked a key while offline never got the marks and the muting that only the old mailbox had.

**Cause.** No device read the old mailbox after a revocation, since the revoked key can write there.

**Fix.** The revoking device reads it once, on its next connection, and takes the messages whose times precede the revocation. The
time is in the nonce, so earlier releases read the messages as before. Taking all messages would count what a thief has marked
after the revocation. A relay's time of arrival could not be backdated, but needs new messages between homes, gateways and
devices.

**Test.** The case of this name, and `an_offline_revocation_keeps_the_earlier_state_of_the_old_mailbox`.

**Cost.** Until that connection, a thief who sets the clock back can still mark and mute. The messages of earlier releases have no
time, and are ignored as before.
