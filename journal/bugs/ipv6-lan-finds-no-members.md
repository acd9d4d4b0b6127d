# ipv6_lan_finds_no_members

**Found by** a model that tested the command line and the local network.

**Symptom.** On a LAN with only IPv6 addresses, default daemons do not find each other, and their peer tickets name 127.0.0.1.

**Cause.** The default of `--listen` is `0.0.0.0:0`. With `[::]:0` the case passes.

**Open.** That default would open each device's port on its global IPv6 addresses, where no NAT shields it, and put those addresses in
tickets. It would also change the documented default and the ready line. A narrower fix would add an IPv6 listener only while the
machine has no IPv4 address, but the transport cannot add a listener while it runs.

**Test.** `tests/cases/local-network/ipv6_lan_finds_no_members.py`, an expected failure.
