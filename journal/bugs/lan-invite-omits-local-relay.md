# An invite omitted the only reachable relay

**Found by** a model that tested a local network with client isolation and a relay of its own.

**Symptom.** During an outage of the uplink, a newcomer never got a role, although the inviter was connected to the local relay.

**Cause.** The invite had the addresses of the issuer's network ticket. It added the gateway's only if that was provisional and the
ticket was outdated.

**Fix.** Feed and device invites always include the address of the issuer's gateway.

**Test.** The case of this name.

**Cost.** An invite may be one address longer.
