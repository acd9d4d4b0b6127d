# lan_download_needs_daemon

**Found by** a model that tested the command line and the local network.

**Symptom.** In an outage, `download` without a daemon failed although the file's author ran on the same LAN.

**Cause.** The command's device had neither a listener nor discovery.

**Fix.** It has both, and the command takes `--listen` and `--no-discovery`.

**Test.** `tests/cases/local-network/lan_download_needs_daemon.py`.
