# retired_announcer_spares_accomplice

**Found by** a model that tested the fixes of revocations and invites, with real processes.

**Symptom.** The device that had run a cascade was retired. A [second cascade](other-devices-cascade-spares-accomplice.md) then spared
the accomplice, and no device warned.

**Cause.** The records of all revoked signers were ignored, since a thief could have signed them.

**Fix.** A record counts if its signer's revocation follows it and is no recovery, and no cascade names the signer or a key that added it.

**Cost.** A thief's record counts too if that key is only ever revoked without a cascade. A cascade after a second theft then removes those
of a retired device's members whom the second thief has granted again, and reports them. A recovery still voids the records, as a part of
`concurrent_cascades_spare_accomplice`.

**Tests.** `a_cascades_record_counts_after_its_signer_is_retired`, which failed before the fix, and
`a_thiefs_cascade_record_does_not_count_in_another_persons_cascade`.
