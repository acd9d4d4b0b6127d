# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. A file describes the
code of its time; [docs/](../docs/README.md) describes the present. [bugs/](bugs) has one file for each bug, named after its test.

## Posts and authorization

- [Judging a post in constant time](authorization.md)
- [The rules beside Secure Scuttlebutt, PZP, UCAN and Matrix](authorization-prior-art.md)
- [Encoding and verifying posts](post-encoding.md)
- [Edits, deletions and names](edits-and-names.md)
- [Encrypting members-only feeds](encryption.md)
- [Leases for the answers to key requests](answer-leases.md)
- [Authentication while an identity's homes are unreachable](revoked-keys.md)
- [Getting a revocation past quotas](revocation-delivery.md)
- [Cascades that name their causes](cascades.md)
- [Long runs of linked identity posts](linked-identity-posts.md)
- [Admitting the past of a live writer's post](live-writer-admission.md)
- [Invites as state of the feed](shared-invites.md)
- [Keeping an invite's limit in a partition](invite-reservations.md)
- [Joins and leaves as replicated intents](join-intents.md)
- [The time by majority](clock-majority.md)
- [Post format 2: a first page without the whole history](post-format-2.md)
- [Sparse posts and conversion in format 2](sparse-posts.md)
- [Delivering the first page of post format 2](page-delivery.md)

## Storage

- [Storage engine: a log of our own, not redb](storage-engine.md)
- [The store's index: a merge tree of our own, beside the log](store-index.md)
- [The store's components, and the size of the large types](store-structure.md)
- [Damage: what one bad record may cost](store-damage.md)
- [A second copy of unsaved posts, and repairs that sign nothing](second-copy.md)
- [Graphs that do not grow with a feed](graph-paging.md)
- [A relay's store with real memberships](relay-store.md)
- [Large stores: a new device, and what grew with the store](large-stores.md)
- [Posts without their bodies](detached-bodies.md)
- [Parts and erasure](parts-and-erasure.md)
- [A restore fetches before it signs](restore-fetches-first.md)
- [The cost of ingest on a relay](ingest.md)

## Sync and transport

- [The shape of the sync protocol](sync-channels.md)
- [Reconciling sets whose checkpoints differ](reconciliation.md)
- [The transport](transport.md)
- [A reconnect in one round trip](fast-start.md)
- [Changing the protocol without a joint upgrade](protocol-evolution.md)
- [Live posts beside a backlog](live-posts.md)
- [Progress by acknowledgements, toward a fixed target](transfer-progress.md)
- [Sharing an uplink](shared-uplink.md)
- [Converging after a partition](partitions.md)
- [The work of healing a long partition](healing-work.md)
- [The overlay on a local network](lan-overlay.md)
- [Letting the radio sleep](background.md)

## Relays

- [The fleet log](fleet-log.md), which replaced [the inference of currentness](relay-currentness.md)
- [Completeness for each tangle](complete-views.md)
- [The last copy of a tangle](last-copies.md)
- [Roster format 2: the log, weights and operator keys](roster-format-2.md)
- [Regaining control with the backup key](key-recovery.md)
- [One rule for "another relay may stop now"](stop-rule.md)
- [A second home for each read](quorum-reads.md)
- [The gateway's share of a reconnect](relay-gateway.md)
- [The cost of a reconnect, and reconnects past the capacity](reconnect-cost.md)
- [The cost of a session and its channels](session-cost.md)
- [Links between relays](relay-links.md)
- [A relay on several cores](relay-shards.md)
- [A relay's CPU and memory](relay-cost.md)
- [Fan-out under overload](fan-out.md)
- [A relay's steady state](wake-ups.md)
- [A relay's writes](link-writes.md)
- [The cost of a delivery](delivery-cost.md)
- [Keeping the tail flat when a relay is slow](slow-relays.md)
- [Taking starved relays out of reads and saves](starved-relays.md)
- [Feedback loops under overload](overload.md)
- [A fleet that does not amplify a shortage of CPU](metastability.md)
- [Telling a waiting device to stay](queued-devices.md)
- [A saturated fleet that recovers](recovery.md)
- [Who may fill the disks](vouching.md)
- [10,000 devices lose their gateway](gateway-failover.md)
- [Repair that costs what was lost](repair-cost.md)
- [A relay that is added during an outage](provisional-relays.md)
- [Purges and reinstatements in one commit](moderation-commits.md)
- [Which copies a device must keep](own-copies.md)
- [Elections under delay](election-backoff.md)
- [Healing a partition on saturated relays](saturated-healing.md)
- [Reads whose cost does not depend on the delay](delayed-reads.md)
- [The city after the fixes of overload and completeness](city-speed.md)

## Devices

- [The device's components and errors](device-structure.md)
- [The outbox, the feed list and key notices](device-state.md)
- [How a device reconnects](device-reconnect.md)
- [The first page of a long encrypted feed](first-page.md)
- [The CPU and memory of a device](device-cost.md)
- [Keeping own posts safe when disks fail](outbox-audit.md)
- [What an event ID remembers](event-cursors.md)
- [Where the page keeps drafts](draft-storage.md)
- [How a command reaches the device](command-sessions.md)
- [A device in a browser](browser-device.md)
- [Sharing read markers](read-state.md)
- [Annotations, purges and approvals](annotations.md)
- [Who decides on a push notification](push.md)
- [One identity across apps](app-sign-in.md)
- [Search](search.md)
- [Getting every private message to its recipient](conversations.md)
- [The roles of a converted feed](converted-feed-roles.md)
- [The post format of a recovered key](recovery-key-format.md)
- [Requests for receipts that do not repeat](receipt-watches.md)
- [An escrow for private epochs](private-epoch-escrow.md)
- [Loops that add reconnects](reconnect-loops.md)

## Testing

- [Simulation](simulation.md)
- [Simulator workloads](simulator-workloads.md)
- [The simulator's failures before release 0.2](simulator-failures.md)
- [Widening the simulator for files, restores and eviction](simulator-content-checks.md)
- [Fault runs on real processes](chaos.md)
- [Planted bugs](planted-bugs.md)
- [Review of the checks that changed before release 0.2](changed-checks.md)
- [An independent check of the promises](independent-check.md)
- [Child processes and ports in tests and the demo](process-harness.md)
- [Findings without a test](unconfirmed-findings.md)

## Measurements

- [The baseline](baseline.md)
- [Performance of version 0.1.1](performance-0.1.1.md)
- [Measurements between versions 0.1.1 and 0.2](performance-before-0.2.md)
- [Making one run of the city benchmark count](city-benchmark.md)
- [The city on separate machines](city-runs.md)
- [A load generator that can be the city](city-generator.md)
- [The whole city](whole-city.md)
- [Where the city's time goes](city-time.md)
- [Four runs of a fifth of the city](city-rehearsals.md)
- [The whole city before release 0.2](city-release.md)
- [What the fixes since 7edd28b cost](cost-of-the-fixes.md)
