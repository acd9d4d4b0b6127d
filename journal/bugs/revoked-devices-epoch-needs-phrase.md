# revoked_devices_epoch_needs_phrase

**Found by** the simulator, seed 11402713 at 31b5169.

**Symptom.** A saved post stayed `awaiting_key` on the only live device of its author.

**Cause.** An offline device that did not know of its revocation announced an identity epoch, and posted under a feed epoch that was
sealed to it. The person's new device was linked concurrently, so it had no envelope. The devices that had one lost their disks
before the upload, and the revoked device signs no share once it has learnt of its revocation.

**Open.** No fix was tried. Only the revoked key and the recovery key can open that epoch, so a fix would have a revoked device
sign shares. The status does not name the remedy.

**Tests.** `revoked_devices_epoch_needs_phrase` is an expected failure.
`a_recovery_opens_an_epoch_that_only_a_revoked_device_holds` shows that the text is not lost.
