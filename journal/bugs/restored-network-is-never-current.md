# restored_network_is_never_current

Found by a model that tested the fixes of currentness.

**Promise.** Promise 5, and "Roster changes lose nothing": it holds while relays are added or restored from a backup.

**Symptom.** All relays and the network directory are restored from backups that precede an `add-relay`. `network status --wait`
passes, with every relay `ready`. A device that knew the newer roster saves posts, but calls no feed current. Its status has no problem or reason.
docs/specification/relays.md describes the distrust, but its remedy, `network status`, needs a directory that has the newer roster.

**Frequency.** 3 of 3 runs. It is a regression of a8d9c73: ac5fa33 and 7edd28b pass. It needs the loss of every relay's and the operator's copy of the roster.

**Cause.** crates/tangle-device/src/node/gateway/mod.rs:333 sets `has_older_roster`, and dispatch/gateway.rs:170 clears `is_current` for as
long as the gateway's version is lower. The device never passes its roster on, and neither end logs or reports the difference.

**Failed attempt (85224de, undone).** The device sent its roster to the gateway, and the relays adopted it as a lost one, with their stores
marked incomplete. A model that tested it found three regressions, each worse than the stall:

- `returned_roster_drops_restored_feeds`: the roster's removals took effect without the handoffs, which the restore had lost too. A new
  follower was current without a saved post.
- `returned_roster_reverts_removal`: a roster of the abandoned history replaced a later one with a lower version, and readmitted a relay
  that the operator had removed.
- `missed_lost_roster_claims_current`: relays that were down during the adoption kept their stores complete.

A fourth was a stall: `carried_minority_roster_blocks_currentness`, in which a roster from a minority counted as lost.

**Fix.** The device sends its roster to the gateway, which checks the signature and only reports the version to the operator. While no
answering relay has that version, `network status` fails with the remedy. So do roster changes, which would otherwise sign a second roster
with that version. `network reissue-roster` signs the directory's relays with a higher one, and the devices become current.

The step is not automatic, since a relay that only the lost roster lists may be merely unreachable, and have the only copy of a post.

**Limits.** A relay knows only the devices that have connected since its start.
The reissued version therefore [skips ahead](reissued-roster-repeats-lost-version.md).

**Tests.** The case requires the failure, the refused change, and a current device after the remedy. Before, it accepted any mention of the
newer roster. `a_device_with_a_lost_roster_is_not_current_and_changes_no_relays_roster` excludes the adoption.
