# ipv6_lan_finds_no_members

**Found by** a model that tested the command line and the local network.

**Symptom.** On a LAN with only IPv6 addresses, default daemons did not find each other, and their peer tickets named 127.0.0.1.

**Cause.** The default of `--listen` was `0.0.0.0:0`.

**Fix.** The default is `[::]:0`. A plain one would open each device's port to the internet, so the default closes IPv6 connections from outside the interfaces' networks. mDNS skips interfaces whose only IPv6 address is link-local, so an IPv4 LAN carries no more packets.

**Test.** `tests/cases/local-network/ipv6_lan_finds_no_members.py`.
