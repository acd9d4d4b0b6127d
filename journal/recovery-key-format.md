# The post format of a recovered key

**Problem.** In format 1, a stolen `manage` key can revoke the key of a recovery that did not get the homes' identity
log: `stolen_key_backdates_revocation_of_recovery`. Format 1 [allows no
fix](bugs/stolen-key-revokes-unconfirmed-recovery.md). An `add_key` of format 2 has none of that, but needed an option
that nobody would find during an outage.

| Option | Outcome |
| --- | --- |
| Keep format 1, and warn | The default stays unsafe |
| Format 2 for every recovery | A recovery with the homes' log is already safe in format 1, and would pay the costs below for nothing |
| Format 2 only without `--network` | Misses relays that time out or have no majority, and the browser, which always names a network |
| **Format 2 unless the identity log was current** | Chosen. It is exactly the condition under which the `add_key` lacks the revocations in its past |

**Costs,** of such a recovery only. `--format 1` avoids them, and keeps the weakness.

- 5e1c89f8 reads the key. Members on 90e0eba8 hold the person's later posts, and those that follow them in feeds of
  format 1, until they upgrade.
- Relays of 90e0eba8 refuse the key. They also never save a repeated recovery in the same data directory, since that has
  the first in its past. Both were seen to exit 0 while the stolen key worked. The command now fails, and names the remedy.
- A kept `manage` device cannot revoke the key, and neither can a second recovery without a relay. If that device is
  stolen too, only a recovery with a relay ends it. The second device's status says that its recovery is incomplete.
