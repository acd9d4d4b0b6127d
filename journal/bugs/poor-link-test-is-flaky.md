# The test of a transfer on the poor link fails now and then (one rare cause is open)

**Found by** two models that ran the suite on a loaded machine.

**Symptom.** `a_transfer_on_the_poor_link_takes_at_most_1_3_times_its_posts_and_starves_no_other_device` limits single transfers over a
link with 5% random loss. Their median is 1.25 times the posts' size, and the tail exceeds the limit of 1.3. With 20 to 50 copies at once:

| Build and change | Failures | Highest ratio |
| --- | --- | --- |
| cc1d715 | 3 of 60 | 1.52 |
| The same, with QUIC's close sent twice | 9 of 75 | 1.56 |
| That, with a pause of 2 s before each transfer | 8 of 75 | 1.32 |
| 4971431, with the pause | 4 of 50 | 1.38 |
| 7edd28b, with the pause | 6 of 50 | 1.38 |

**Causes.** We recorded every packet of 72 runs, 24 at once. Eight failed. The limit is 343 kB. A usual download has 275 kB of stream data, 12 kB of
headers, 18 kB of lost packets, 9 kB of handshake, 8 kB of acknowledgements and pings, and 7 kB on TCP, mostly the other device's.

| Cause | Runs | Further bytes | Fix |
| --- | --- | --- | --- |
| The close of the download's connection was lost, so the relay sent the upload's posts back on it | 3 | 4 to 51 kB | A device resets a closing connection when it dials the same relay |
| The relay dropped six packets of early data that arrived between a lost first datagram and its copy | 1 | 7 kB | An upload sends that copy first, and no copies of the next three |
| The relay paced its first window far above the bandwidth. It measures the gap between two datagrams, and the emulator sent overdue packets with no gap | 3 | 16 to 215 kB | The emulator shortens a gap by at most 4 ms |
| Both copies of the device's second handshake datagram were lost, so the relay dropped the packets behind it | 1 | 15 kB | None |

With these fixes, 1 of 320 runs failed, 40 at once. The median ratio was 1.25 and the highest 1.28. The test's own code is unchanged.

**Cost.** An upload that loses its second, third or fourth datagram now waits for a retransmission. The reset drops the old connection's unsent
frames, as a broken link would.

**Open.** That one run lost the second handshake datagram, and the relay got its first acknowledgement after 3.7 s. One packet then overflowed
the queue. By reading, the window is computed from that first round trip. Left to try: keep the packets that arrive during the handshake, and
compute the window again from a much shorter round trip.

**Failed attempts.** Neither change in the first table lowered the failure rate. Resetting a closing socket when data arrives on it left 6 failures
in 150 runs, since the relay sends up to 16 kB in that round trip.

**Rejected.** A relay that pauses a key's older connection. Two copies of one device would stall each other.

**Tests.** `an_upload_is_not_echoed_on_a_connection_whose_fin_was_lost`,
`long_first_flight_needs_no_retransmission_after_the_loss_of_its_first_datagram` and `overdue_packets_are_not_delivered_in_a_burst`.
