# Invites as state of the feed

## The problem

In 0.1 an invite was a record on one device, and its requests were plaintext in a mailbox of 1,024 messages. That caused
wrong results, each of which is now a test in `tangle-device/tests/device/invites`:

- A request waited for the issuing device, however many admins were online.
- The device remembered only whom that invite had admitted. A removed member came back with another old invite, or through
  a request that had waited while the issuer was off.
- Requests stayed for 14 days, so an invite for 2,000 people stopped at about 1,024, silently.
- A device with an outdated copy of the feed reported "joined" from a role that the person had given up.
- A request ended at the expiry only once the feed was current, which a feed that one cannot read never was.

## Options

Only the chosen ones were built. The others were rejected by reasoning, and have no measurements.

| Question | Option | Result |
| --- | --- | --- |
| What do admins share? | The secret | Any former admin could make requests. |
| | A public key that verifies requests, in the clear | Chosen. |
| How do admins read requests? | A key in the feed | Relays store feeds, and anyone reads a public one. |
| | The newcomer seals to each admin that announces itself | The newcomer would have to verify a chain of grants in a feed that it cannot read, and be online twice. |
| | A key for each invite, sealed to each admin's device | Chosen. It costs one post for every two devices, and a device that nobody has sealed to must wait. |
| Where does that key come from? | The code's secret | Any of 2,000 holders could read, delete and refuse the others' requests. Kept only for codes of 0.1. |
| | Random, with its public key in the code | Chosen. The code grows by 32 bytes. |
| Who answers? | Everyone at once | One grant from each online device, and a race for the last use. |
| | The issuer, then the others by rank | Chosen. With four admins and four simultaneous requests for one use, the test finds one grant. |
| A request made in time, answered late | Admit by the requester's timestamp | The requester can backdate it, so expiry would mean nothing. |
| | Admit by the relay's arrival time | One relay could extend any invite. |
| | Tell the requester that it expired | Chosen. |
| An old request after leaving | Record each answered request | Misses a request that was never answered, because the person was added by hand. |
| | The request names the person's departures | Chosen. An admin returns the missing ones, and a device that still asks adds them. |
| A full mailbox | Only a higher limit | Every admin's device would download all requests from three homes at each reconnect. |
| | Admins remove answered requests | Chosen, with a limit of 8,192. The mailbox's name is the key that signs removals, so relays need no new state. |

The first version let a later grant clear a removal, so that someone who was removed, reinstated and then left could use an
old invite. The simulator's independent check reads the rule strictly, and the strict rule is shorter and errs towards
refusing, so it replaced that version.

Two admins who cannot reach each other can both admit the last use. Preventing that takes consensus, or undoing a valid
grant. Both newcomers stay, and the count shows it.

In 100,000 simulator seeds, 16 requests stayed pending. In most, the only admin device was newer than the invite, and every
device with its keys was gone or revoked. The keys are now also sealed to each admin's identity epoch. Sealing to the recovery
key would have missed paired devices. In the others, a request overtook its sender's departure, and the admin dropped it as a
member's. An admin now keeps a request until it has the departures that the request names.
