# Getting a revocation past quotas

Version 0.1 exempted a bare revocation from the storage quota. That was not enough: a revocation has all of its
author's posts in its past, so one refused post held it up. A gateway, which decodes no posts, refused it with everything
else. Two receipts also left a third home that served the thief.

## Carrying the ancestors

Only the last option was built. The others were dropped for the bounds named here, and were not measured.

| Option | Problem |
| --- | --- |
| The home buffers refused posts until a revocation ends the stream | The buffer bounds the backlog, and each retry sends it again. |
| The device sends descendants first, so that hashes prove the ancestry | The held pool of 128 MiB bounds the backlog. The proof is worth little, since anyone can put a revocation on top of any posts. |
| A second channel that carries only the revocation's past, with quotas of its own | Chosen. It reuses reconciliation and flow control, and needs no buffer. |

A dishonest device can use that channel for anything, so it has daily quotas for each key, identity and address.

## Shared quotas

Any pool that keys share can be emptied by one of them, and any share for each key can be multiplied by adding keys. So
each limit has both: a share for a device, and a larger sum. App keys have one share together, and so do revoked keys.
Behind one address identities are free too. There the last resort is 256 bytes a second for each connection: at the
limit of 20,000 connections, that is less than twice the default daily storage.

A `manage` thief adds device keys, and so could still empty the sum. The one thing that it cannot make is a key that the
recovery key added, so those have a sum of their own. A key notice also links a flood of many days, which no daily quota
for identity posts would admit. Posts that the identity log has already therefore count like content.

Mailbox storage was first come, first served: 64 MiB from one stranger stopped all joins for 14 days. A quota for each
address would have moved the problem behind every NAT. Senders repeat their requests, so eviction is cheap, and the
address with the most bytes pays first.

## Confirmation

The gateway could collect the receipts and answer once, but it would keep state for each revocation and lose it in a
failover. Instead it names the homes that it reaches, and the device compares those with its receipts.

## Restoring members

A thief's removal before the revocation cannot be told from the owner's. Restoring everyone now covers only what the
revocation had not seen, because granting too little is the error that can be repaired. For the same reason it leaves out
what a revoked key granted, although an honest laptop's offline grants then need their names typed.

## Grants one by one

20,000 grants through the API took 415 CPU-seconds, and the first 2,000 took 6.8 (development build, loaded machine).
The suspects were the graph and the lookups of identity logs. A profile showed that each contact ticket was first
compared with the name and ID of every member. A ticket now skips that search.
