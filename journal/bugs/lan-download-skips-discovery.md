# lan_download_skips_discovery

**Found by** a model that tested the command line and the local network.

**Symptom.** Without a relay and a daemon, `download` failed at once although the author was on the LAN. It also failed if the port of `TANGLE_LISTEN` was busy.

**Cause.** It requested the file before discovery had found a peer.

**Fix.** Without a relay connection and the file's last byte, it waits up to 3 s for a channel of the feed. A busy port is replaced by a free one.

**Limits.** A download without any source fails 3 s later.

**Test.** `tests/cases/local-network/lan_download_skips_discovery.py`.
