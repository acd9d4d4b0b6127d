# Joins and leaves as replicated intents

## The problem

A review counted 53 of 481 recorded bugs in joining and leaving. A request lived on the device that made it, and a grant named only its
invite. So a device had to guess which grants a leave covered, from its last 32 invites, a flag for "another device may have asked" and
timestamps. Each fix of that guess broke the opposite case ([one](bugs/expired-cancellation-removes-rejoined-member.md),
[two](bugs/leave-keeps-other-devices-request.md), [three](bugs/upgrade-keeps-cancelled-requests-grant.md)), and four bugs stayed open.

## The design

A grant names its request. Requests, cancellations and their closures are records of the feed list. `plan_feed` computes the actions and the
reported state from those and from the feed, and nine properties are checked on 100,000 random inputs each.

Only the chosen options were built. The others were rejected by reasoning, and have no measurements.

| Question | Option | Result |
| --- | --- | --- |
| How does a grant name a request? | The whole reply key | A clear body has 256 bytes, so a grant would admit 5 people. |
| | 4 bytes of its hash | Chosen: 46 people. A tag only has to tell one person's requests with one invite apart. |
| What does a leave cover? | The requests in its causal past | A device that cannot post yet would cover requests that arrive before it can. |
| | Copies of the requests that it has seen | Chosen. With only their IDs, a device that reports "joined" a moment later would erase what the leave covers. |
| Who may cause a departure? | Any key's leave | A stolen `standard` phone could end every role, which post format 1 reserves for `manage` keys. |
| | A `standard` key only for an open request that the grant names | Chosen. A join's ID is its tag, so a colliding reply key cannot reopen it. |
| When is a request closed? | When its attempt reports the role | A request that was replaced, or whose device was lost, stayed open, and a `standard` key could end that role at any later time. |
| | Also when its device sees a grant that names it, or any device after the expiry | Chosen. Before the expiry, another device could overtake the requester's own offline leave. |
| How is a grant noticed after the expiry? | Sync the left feed for ever | Complete, but a public feed would never be deleted. Kept for feeds without readable posts. |
| | Sync again at doubling intervals | Downloads a feed that the person has left. |
| | Admins always write to the reply mailbox | 2,000 messages for a full invite stay at the relays for 14 days. |
| | They write there only if the grant is saved late | Chosen. It misses a person who is offline for three weeks, and an admin of 90e0eba8. |
| | The device asks the homes for its grants | [Added for those two cases](bugs/cancelled-join-uses-up-invite.md#late_grant_outlasts_absent_leaver). |
| Two `manage` devices | Both sign at once | The second departure is concurrent with any rejoin, and cancels it. |
| | They take turns, 1 s apart | Chosen. It does not exclude a second departure, which needs revocations that name grants. |
| A refused feed | Unfollow it | The grant of another partition never arrives, and other devices take it for a cancellation. |
| | Keep following | Chosen. The person leaves the feed by hand. |

## What the simulator had found

Seed 13002729 at 90e0eba8 had a request without an answer. In its trace, a second message reaches the admin at the moment of a leave. The device's
connection closes 16 ms later, and it then repeats the request, which the admin drops. The inference is that a restart undid the leave after its
cancellation had been sent. `a_leave_that_a_power_loss_undoes_has_not_cancelled_the_request` has that order. Requests and cancellations now wait for their commit.

Seed 11 of the `invites` workload had another. A revoked device left the feed while it was offline, and sent the cancellation of another device's
request when it connected. Its leave was void, so the requester went on waiting, while the admin dropped each repetition. An admin now answers a
cancelled request with `join_cancelled`, and the person can ask again.

With the departure removed from `plan_feed`, the simulator's check of leaves failed in 1 of 400 seeds of the `invites` workload.

## Requests of 90e0eba8

Such a request has no record, so once its join was dismissed nothing closed it. If an upgraded admin's grant named it, a changed `standard` device
could cancel it at any later time, and end the role. Closing it afterwards would have to read every followed feed. A request now says that it is
recorded, and a grant names no other. `a_grant_names_no_request_of_an_earlier_release` checks that.
