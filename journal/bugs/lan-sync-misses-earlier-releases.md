# lan_sync_misses_earlier_releases

**Found by** a model that tested the command line and the local network.

**Symptom.** `sync` found no daemons of 0.1.1 on the local network.

**Cause.** Discovery works. 0.1.1 speaks protocol version 2, so the handshake fails, and only a log line said so.

**Fix.** The status has `peer_version_error`, and `sync` prints it.

**Test.** `tests/cases/local-network/lan_sync_misses_earlier_releases.py`.
