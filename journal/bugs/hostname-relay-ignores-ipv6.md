# A relay with a host name listened only on IPv4

**Found by** a model that tested relays with host names.

**Symptom.** No device could connect to a relay whose name had only an AAAA record.

**Cause.** The default listen address of a host name was `0.0.0.0`.

**Fix.** It is `[::]`. A listener on that address clears `IPV6_V6ONLY` for TCP and UDP, and falls back to `0.0.0.0` if it cannot be
bound for another reason than a used port. The limits by address already used the canonical form of a mapped IPv4 address.

**Test.** The case of this name, which also connects by an A record with `net.ipv6.bindv6only` set.

**Cost.** Such a relay is now reachable on its host's IPv6 addresses.
