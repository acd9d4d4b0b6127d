# Two provisional relays split the devices

**Found by** a model that tested the operator's commands.

**Symptom.** During an outage the operator added two provisional relays. The printed ticket spread the devices over both, and each device
showed only the posts of those on its own relay.

**Cause.** Each relay's private roster listed the old relays and itself, so the two never connected.

**Fix.** A later provisional roster lists the earlier provisional relays, and a provisional relay sends its roster after `PeerHello`. All
have version 0, so a provisional relay adopts one that lists it and adds a key that none of its earlier rosters had. Replacing a provisional
roster records no removed relay, since the others may be admitted next.

**Rejected.** Making devices prefer one of the relays fails where each relay serves a building of its own.

**Test.** The case of this name.

**Cost.** A provisional relay reads all feeds of the others. Relays that separate copies of the directory added stay apart.
