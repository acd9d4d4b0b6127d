# The test of a transfer on the poor link fails now and then (open)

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

**Causes.** In the two failures above 1.4 whose logs we read, the relay kept the phone's previous connection for 2 s into the upload. It
probably sent the posts back on that one. A lost TCP FIN is our guess. The ratios just above 1.3 were not traced. One followed a lost first
datagram, and one had overflows of the first window.

**Failed attempts.** Neither change in the table lowered the failure rate, so the product and the test are unchanged.

**Left to try.** A relay could stop sending to a key's silent connection once that key has a newer one.
