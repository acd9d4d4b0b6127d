# Regaining control with the backup key

**Problem.** A thief of the operator key could lock out the backup key by replacing the relays, fill the table of
decisions for good, and inject decisions after the replacement. The options were compared by reasoning, not measured.

## The roster

| Option | Outcome |
| --- | --- |
| Give `create-key` the option `--without-majority` | Rejected. It still builds on the thief's roster, and the thief can win each race for the next version |
| Fall back to the directory's earlier relays whenever none answers | Rejected. That readmits a relay that the owner has removed as compromised |
| Sign the key change and the named relays at the start of the new version range | Chosen. No replaced key can sign that version, and relays of 5e1c89f8 already accept it |

An operator's first reaction is `network status`, which adopts the thief's roster. So the directory keeps the relays that
its rosters have listed, and an address is enough to name one.

An ordinary key change stays in two steps, since a leader of 5e1c89f8 orders only consecutive versions. Its race with
other commands ends because each of them now derives the same second step before its own change.

## The decisions

| Option | Outcome |
| --- | --- |
| Drop all decisions of earlier keys at a key change | Rejected. It loses the owner's |
| Sign a digest of the valid earlier records | Rejected. A relay could verify no single record, and withdrawn ones would stay |
| Sign the listed entries again, and then a floor of key generation and time | Chosen. The floor is a record of an unknown list, which 5e1c89f8 replicates |

A floor of the generation alone was the first plan. It fails because the owner withdraws the thief's blocks after the
replacement, with the new key. So a full table raises the floor's time too.

A decision that only unreachable relays have cannot be told from one that the thief gives them later. Dropping it would
break the promise that decisions outlast key changes, so the floor waits while such relays may have run by themselves.
A decision that another command signed before a compaction began, and delivers after its last listing, is dropped.
