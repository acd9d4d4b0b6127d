# Loops that add reconnects

A review of the city's collapse found three places in which a fault or a delay added connections. The choices below were reasoned and tested in virtual time. Their
effect on a saturated listener's goodput has not been measured.

## When a link counts as cut

| Rule | Result |
| --- | --- |
| Not within 3 s of a silent relay's return | In the review, 0, 8, 0 and 0 of 32 devices moved. The links return over 6 s, and a flapping relay would suspend the rule for good. |
| Only after an attempt that began after the exclusion | A real cut would take 3 to 12 s longer, and miss the 10 s of `a_device_leaves_an_excluded_gateway_that_lacks_two_links`. Not built. |
| Only after a failure since the oldest link to an included relay began | Without a partition that link is old, so nothing waits. But 8 of 32 devices moved. |
| The same, without the links to relays that were included after the exclusion, and may have been on the same side | Chosen. |

An isolated gateway keeps its own, faster rate of requests. The shedding budget is computed from the relays that it reaches, and it reaches none.

## Who opens its listener

A link needs one open listener. A relay cannot tell a dead machine from one that drops SYNs, so the one that knows that it was away opens its own. Opening it also while most
relays are missing would help a partition without a leader to heal, but would unprotect the survivors of a lost quorum. That was not built.

## A device's backoff

One bound of 4 s for all failures would make a round of three relays take 12 s, and miss the 10 s of convergence when only one returns. An attempt that reaches no relay costs the fleet
nothing, so its bound is 1 s. The delay counts from the start of the last attempt while others run, or their timeouts would add up.

| Seconds between attempts, in the foreground | 5e1c89f8 | Now |
| --- | --- | --- |
| Nothing listens | 0.3 | 0.5 to 1 |
| The listener refuses or resets | 0.3 | 2 to 4 |
| The relay refuses after the handshake | 2 to 4 | 2 to 4 |

The load generator runs the shipped dialer with either rule. Its rule for 5e1c89f8 has that release's delays, but counts them like the present dialer. It had also lacked the device's bounds on
`Queued`, on moves after a probe, and its wait after a refusal.
