# Letting the radio sleep

An idle device exchanged about 5,550 packets an hour, nearly all of them the gateway's heartbeats and their
acknowledgements. The budget in the background is 120, and a dead gateway must be noticed within 120 s.

Only the device needs that bound, so the two directions differ. The gateway sends every 105 s and the device every 300 s.
Equal intervals of 105 s would be 137 packets an hour. Two daemons with 30 feeds each ran side by side for 30 minutes, with
three relays on loopback, and nftables counted their connections' packets.

| | Packets in 30 minutes | An hour |
| --- | --- | --- |
| Foreground | 2,772 | 5,544 |
| Background | 46 | 92 |

With a new invite, the background device exchanged 16 packets in its first 320 s, which is above the budget's rate. It
repeats a mailbox watch at intervals that double up to 10 minutes.

While no relay is reachable, the device dials every 2 s, which is [far above the budget](bugs/background-device-retries-late.md).

Live posts wait in the gateway's fan-out queues, which already store a broadcast once and bound their memory. Polling from
the device was not built: it would delay the first post after a quiet time too.

On its return, the device reopens every channel on the same connection. A single confirmation from the gateway would be
fewer bytes, but it would need its own rules for posts in flight and for the second home's vote. An `Open` has both.
