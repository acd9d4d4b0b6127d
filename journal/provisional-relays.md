# A relay that is added during an outage

## Problem

`network add-relay` failed when no relay answered, which is when a building needs one most. A roster replaces every lower
version, so one that is signed without the network can collide with, or undo, changes from another copy of the operator's
directory.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Sign the next version anyway | Two rosters get one version, and repeated additions overtake a removal |
| Rosters that merge, with a record of each removal | It changes a released format, and placement needs one order of changes |
| A roster of the one relay | It would call itself current and complete, and would have to unlearn that when it joins |
| **A certificate, and a private roster of version 0** | |

On version 0 the relay behaves like any added relay whose first start is partitioned: it serves what devices upload, and is not
current. No relay or device adopts that roster. The certificate names one key, so the old relays in the private roster gain nothing from it.

The relay cannot enter the roster without the operator's key, so the next operator command that reaches a majority adds it, on top of
whatever changed meanwhile. A certificate cannot be revoked. It expires after 30 days, and a device remembers the keys that it saw leave the roster.
