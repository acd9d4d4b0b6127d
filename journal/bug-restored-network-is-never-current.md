# restored_network_is_never_current

Found by a model that tested the fixes of currentness.

**Promise.** Promise 5, and "Roster changes lose nothing": it holds while relays are added or restored from a backup.

**Symptom.** All relays and the network directory are restored from backups that precede an `add-relay`. `network status --wait`
passes, with every relay `ready`. A device that knew the newer roster saves posts, but calls no feed current. Its status has no problem or reason.
docs/relays.md describes the distrust, but its remedy, `network status`, needs a directory that has the newer roster.

**Frequency.** 3 of 3 runs. It is a regression of a8d9c73: ac5fa33 and 7edd28b pass. It needs the loss of every relay's and the operator's copy of the roster.

**Cause.** crates/tangle-device/src/node/gateway/mod.rs:333 sets `has_older_roster`, and dispatch/gateway.rs:170 clears `is_current` for as
long as the gateway's version is lower. The device never passes its roster on, and neither end logs or reports the difference.

**Fix.** The device sends its roster to the gateway; an earlier release ignores that. A relay with a confirmed roster that still lacks
the newer one after 2.5 s passes it on as lost, under feature 18. `network status` then shows the lost relay and names the remedy.

**Wrong guess.** That adopting the roster would suffice. The restored relays had vouched for each other under the old roster, and would be
current without the posts of the added relay. So they now count as incomplete, and wait for that relay or its removal.

**Cost.** A roster that reached only a minority, and that a device carries to the majority, counts as lost too. Feeds with a home on the
unreachable side then wait for it.

**Tests.** `crates/tangle-relay/tests/fleet/lost_rosters.rs`, and the case. The case had required `network status --wait` to pass while the
added relay was missing. It now requires the remedy in the status, applies it, and then requires a current device and that check.
