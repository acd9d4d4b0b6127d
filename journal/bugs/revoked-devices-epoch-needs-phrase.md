# revoked_devices_epoch_needs_phrase

**Found by** the simulator, seed 11402713 at 31b5169.

**Symptom.** A saved post stayed `awaiting_key` on the only live device of its author.

**Cause.** An offline device that did not know of its revocation announced an identity epoch, and posted under a feed epoch that was
sealed to it. The person's new device was linked concurrently, so it had no envelope. The devices that had one lost their disks
before the upload, and the revoked device signs no share once it has learnt of its revocation.

**Fix.** The wrong guess was that a fix needs the revoked device's signature. The commitment proves an envelope, so that device puts it in a
mailbox, and the recipient posts it in the identity log.

| Rejected | Objection |
| --- | --- |
| A share that the revoked device signs on its previous post | It was built, and failed the simulator's `encryption` check in 3 of 80 seeds. The new key follows the revocation, so it cannot be in that post's past |
| One envelope for the revoking device's new epoch | That epoch is sealed to the key that the revoked device had revoked |

**Limit.** No valid post can carry the envelope, so it lasts only for a mailbox's two weeks after the revoked device's last connection.

**Tests.** `revoked_devices_epoch_needs_phrase` is the former expected failure. `a_recovery_opens_an_epoch_that_only_a_revoked_device_holds` now
loses the revoked device before the relays learn of the new one, and also checks that the text awaits its key before the recovery.
