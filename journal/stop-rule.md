# One rule for "another relay may stop now"

**Problem.** `network status --wait`, a drain, the removal of a dead relay and the simulator each had their own
conditions. None covered the decisions or the sponsors, and the status ignored gaps and damped relays. Three documented
disk replacements lost up to 31,292 of 48,000 blocks.

**Decision.** `operator/blockers.rs` has the only list of conditions, as a function of the relays' statuses. It returns
the first blocker, so that each command can name it. A property test replaces disks and drains relays as soon as the rule
allows, and fails for a stored value whose prefix is classified neither as replicated nor as local.

## How a relay shows that it has the tables

The options were compared by reasoning, not measured.

| Option | Outcome |
| --- | --- |
| All relays report equal digests | Rejected. While people keep joining, the sponsors' digests are never equal at one instant. Two full tables can differ for good |
| No relay has a pull pending | Rejected. Under the same load each relay pulls every 5 s, so a large fleet is never idle at once |
| Each relay has merged each peer's table since that connection began, durably | Chosen. Later records arrive by pushes, and a confirmed decision is on two disks anyway |

A relay of 5e1c89f8 sends no digest of an empty table, so silence proves nothing: a relay pulls unless an equal digest
arrives by the next tick. The earlier code also forgot all sources with one digest when a pull began, so a failed pull
left it waiting for the next comparison. It now forgets them when the pull ends.

## Exceptions

A damped relay blocks the status, since it would not act in place of the next stopped one. It does not block the removal
of a dead relay, which stops nothing. A running relay's drain waits only for its own state, so that it still works in a
network that is short of copies.
