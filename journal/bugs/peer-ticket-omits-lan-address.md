# Container bridges crowded the LAN address out of a ticket

**Found by** a model that stressed a local network.

**Symptom.** On a machine with four container networks that were older than its adapter, `sync PEER_TICKET` failed with `peer_unreachable`.

**Cause.** A ticket had the first four addresses, in the order of the interfaces. Invites and pairing use the same list.

**Fix.** Interfaces with the default names of container networks come last. The IPv4 addresses of all other active interfaces are
included, up to the 16 that a sync tries, so an unknown name only lengthens the ticket.

**Rejected.** The interface of the default route: a local network without an uplink may have none.

**Test.** The case of this name.

**Cost.** Longer tickets on a machine with more than four such addresses.
