# Review of the checks that changed before release 0.2

A check that is changed so that it passes may no longer check anything. Each change below was compared with the code
before it, in a review separate from the change. The verdicts are model-labelled.

| Change | Verdict | Reason | Correction |
| --- | --- | --- | --- |
| 1d08b2a4: in the simulator, a block counts as leaving a conversation | Too lenient | The exemption is needed, since a block deletes the conversation, and it covers only that pair's feed. But it was recorded before the call, so a refused block also allowed the deletion | Only a successful call records the block, as for `leave_feed` |
| 3aa212c2: the contacts workload sends four requests after each healing | Too lenient | The test asserts that the workload checks something. Requests in a healthy network then satisfied that alone | They are sent before the healing. See below |
| f8a5ba8e: the scenario `full-disk` does not await the removed writer's convergence in post format 2 | Too lenient | That writer rightly lacks the later posts, but nothing was awaited in its place. Format 1 is unchanged, and the writer converges after its new grant | The scenario waits until the writer knows of its removal |
| 55b1c8e0: the scenario `archives` renames the author | As strict | In format 2 the imported post otherwise has no missing ancestor. `held_posts_are_kept` makes 4 assertions in format 2 and 5 in format 1, together with `full-disk` | |
| 3f91295f: `full_disk_drain_waits_for_upgrade` uses a stranger | As strict | Nobody could vouch for its author before either. The helper ignored that failure | |
| a1fc5bc0: the selector of the language button | Slightly too lenient | It is narrower in scope, but matched any name that contains the text | `exact: true` again |
| 14d27f38: the push test waits until the worker has shown a notification | As strict | It adds a wait and keeps both assertions. The product never calls `getNotifications`, so the race is the test's own | |
| 71c7b5b0: a relay of `bench city` is idle below 200 ms of CPU a second, not 100 ms | No check | It only ends waits of the setup, and only the setup's own figures include them. Work that is left makes the results worse. Since 160986b7 the relay must also have nothing to fetch | |
| The simulator's search takes larger pages as its results grow, and resumes after a parked read | As strict | It still compares all results in order, and the first 18 still come three at a time | |
| The simulator's app may read the successor of its feed | As strict | That is the documented scope. The predecessor and all other members-only feeds must still be refused | |
| 26ca9802: `create_person` vouches for everybody | Lost coverage | See below | The case `strangers_use_default_network` |

## Open requests of the contacts workload

Moving the requests before the healing left none to check in the test's four seeds, although 100 seeds check 556 in
format 1 and 686 in format 2, without a failure. Choosing other seeds would break at the next shift of the traces. The
test now runs the same four, and then further ones, up to 16, until the check has run. That takes one more today.

The oracle compares a person's devices with each other. It does not notice a request that reaches none of them; the
device tests and `messages_beside_previous_release` do.

## Strangers

Both process harnesses vouch for each new person, and `tangle cluster` lifts the strangers' limits, so the tutorial and the
browser tests do not meet them either. The cases of admission tested the refusals and the invitees. No process test
showed that somebody without a sponsor can pair, invite, attach, restore and revoke under the default limits, and that
those posts survive the loss of each relay's disk. All of that worked.

## Fixtures that would have pinned nothing

- A relay's directory does not pin the fleet log. A copy counts as a restored backup, so the first attempt started again
  at view 0 and passed. The log's state is now pinned in `tangle-fleet`.
- A small device does not pin the search index, since it builds none below 10,000 posts. The fixture's device indexed a
  small feed beside a large one, and then left the large one.
- Invites and push registrations expire, so that fixture runs with the clock at which it was written.
