# Serial key requests delay reading

Found by the simulator: in seed 13101825 at e47660e, a post reads as `AwaitingKey` 10 s after healing. A dishonest device grants a
role without a share, and the new member lacks five epochs of one author. It requests one 2.5 s after healing. The answer at 6.2 s
opens four. It requests the fifth at 7.9 s, and the holder's delay of up to 4 s has not ended at 10 s.

`request_gaps` requests one epoch of each author in a round, so that epochs which nobody holds cost few posts. A round takes up
to 2 s for the request and 4 s for the answer, so two rounds can exceed the 10 s of promise 5.

**Fix.** A round has one more post, which names up to 28 other gaps, each once in a run. A holder skips those that another epoch opens, so a
linked history still costs one share. The single requests are unchanged, because 90e0eba8 answers only those, and they handle wrong answers.

| Rejected | Objection |
| --- | --- |
| More single requests in a round | Epochs that nobody holds would cost each member a post apiece |
| Skipping the gaps that another announcement claims to link | A false claim would bring back the second round |

**Tests.** `serial_key_requests_delay_reading`, the former expected failure, in which one of six epochs was open after 10 s, and
`a_batch_request_gets_no_share_of_an_epoch_that_another_opens`.
