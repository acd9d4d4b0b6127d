# A copy counted before it had its files

**Found by** three models independently, which tested the operator's tools, the core under load, and bodies.

**Symptom.** `network status --wait` passed half a second after a relay started on an empty disk, with a tenth of its files.
Replacing three disks in turn destroyed saved files.

**Cause.** An offer was confirmed at the channel's `Synced`, which does not wait for on-demand parts. The counts of copies, the
claim of a complete store and `/readyz` all derive from confirmed offers. A commit of parts caused no offer either.

**Fix.** An offer has a second stage (`replication/content.rs`), which ends when the channel has committed the answers to all of its
requests. The channel numbers its rounds of requests, so that later uploads cannot prolong the stage. The status also counts a
live fetch that is half a second behind. A store records its missing parts, so the inventories of the first start repair
what earlier releases left short.

**Options.** Delaying `Synced` on replica channels is simpler, but one large file would then keep its feed from being current, and
64 of them every other feed of a refill. Waiting until no part is missing never ends after an abandoned upload.

**Tests.** The case `status_wait_ignores_attachments`, and `tangle-relay/tests/fleet/content.rs`.

**Cost.** A relay is ready and complete only after its files have arrived. No message or format changed. Two homes may still send
the same file to a refilling relay at once.
