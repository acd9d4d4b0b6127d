# stolen_key_revokes_unconfirmed_recovery

**Found by** a model that reviewed or tested the documented limits.

**Symptom.** A recovery that reached no relay published its key later, and a stolen `manage` key revoked that.

**Cause.** The device uploaded its `add_key` in its first flight, a round trip before it could revoke the earlier keys.

**Fix.** Its channels to the gateway only receive, until it has the identity log and has committed the revocations. A stolen
device gets the new key together with its own revocation, and signs no more.

**Cost.** The first upload comes a round trip and a commit later. While no home is current or has an earlier `manage` key, nothing is uploaded.

**Tests.** `tests/cases/keys/stolen_key_revokes_unconfirmed_recovery.py`, and
`a_stolen_device_gets_the_key_of_a_deferred_recovery_only_with_its_own_revocation`.

## A limit of format 1: stolen_key_backdates_revocation_of_recovery

The default [no longer has it](../recovery-key-format.md). This section describes `--format 1`.

A thief who changes the program, or who gets the key in a direct sync, can still revoke it on old parents.
Repeating the recovery ends it, also on the revoked device.

**Format 2 ends it,** by the rule of generations: `a_stolen_key_cannot_revoke_a_recovery_of_format_2`. Earlier releases cannot read that `add_key`, so it
needs `init --recover --format 2`, or no relay.

**Why format 1 has no fix without the phrase.** A `revoke_key` is valid unless its past cancels its signer, and that past need hold only the
two `add_key` posts. So the new key is safe only if its `add_key` has the stolen key's revocation in its past, which needs the stolen
key's `add_key` there too. An offline recovery has neither, and cannot sign for parents that it does not know. A second key that the
first adds later lapses by R3. Publishing nothing until the phrase is typed again would protect the key, but leave the thief in
control until then.

**Independent check.** By a model that had not written the argument. It is sound under two premises: the verdicts of post format 1 stay,
and the recovery key is never stored. A rule that lets only later keys revoke a recovered key might fix it, and would change verdicts.

**Further options,** all rejected by reasoning and not built:

| Option | Why it fails |
| --- | --- |
| The phrase also adds a spare key, which is published only after the first is revoked | Its `add_key` lacks the thief's revocation too, so the thief revokes it in turn |
| Relays refuse a revoked key's `revoke_key` | An honest device's offline revocation has the same bytes. A direct sync or an accomplice's link delivers it anyway, and peers would then differ |
| The daemon keeps the recovery key until a relay answers | `init` is another process, and that wait can last weeks. A second theft would then take the identity for good |
