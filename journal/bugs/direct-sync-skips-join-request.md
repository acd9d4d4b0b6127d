# direct_sync_skips_join_request

**Found by** a model that tested the local network.

**Symptom.** Without an uplink, a newcomer without a daemon runs `feed join`, and then `sync` with a running admin's peer ticket. The sync
succeeds, and the admin never gets the request.

**Cause**, by reading. `iterate_connections` in the device's invites has the gateway and live connections, and no direct syncs.

**Failed attempt.** Sending the request on direct connections too, and waiting 8 s for the answer. The test still got no role, and the reason
was not traced.

**Fix.** A direct sync pins its peer, so a live connection follows it. The command ended before that. It now keeps its device running
while a join is pending, for at most 8 s. With `--no-discovery` there is no such connection, as with a daemon.

**Test.** The case of this name.
