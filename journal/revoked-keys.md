# Authentication while an identity's homes are unreachable

## Problem

In 2 of 20 fault runs, a laptop that had been revoked minutes before was sent new posts of a public feed. All homes of its
identity log were down or behind a partition, so a substitute authenticated it. That one had no copy of the log, and a key proof
shows only that a key was once added. A feed in which the person has no role never gets the revocation either.

## Options

| Option | Outcome |
| --- | --- |
| Require a current copy of the log | Not built. By calculation it stops reading for half of the people in an even partition, and for every new identity. |
| Trust feeds in which the person has a role, since those get key notices | Not built. A substitute may have a copy of the feed from before the notice. |
| Cache the 1,024 newest revocations at each gateway | Built, and never merged. Anyone can evict them by revoking keys of their own, and a restart of all relays loses them. |
| A fingerprint of every revoked key at every relay (kept) | 2 bytes a key. A flood can only cause false matches, and those cost availability only without a current copy. |

A match does not revoke, since it may be false. It makes the key unconfirmed, and such a session still uploads: an owner
must be able to revoke, and an author to restore a post, whatever the filter holds.

A key whose issuer was revoked matches too, although most such keys are legitimate, as after a phone's replacement. We considered
accepting it if the uploaded log shows that revocation and spares the key. But a stolen `manage` key can add a key, revoke
itself, and upload only that. So those keys need one complete home.

A restored backup and an empty relay used to serve their old posts while the third relay was down. They now serve nothing, since
the revocation may be newer than the backup.

## What remains

A relay that was down or cut off during a revocation, and has reached no other relay since, still serves the key. So does a
relay of the first roster that starts alone on a new machine, which it cannot tell from a new network.
