# One unfinished upload slowed everybody's saving

**Found by** a model that tested the core under load.

**Symptom.** After a member abandoned the upload of a file, another member's 40,000 posts took 21 s to save at a round trip of 100
ms, instead of 3.6 s.

**Cause.** While a home lacks an earlier body, its receipts cover only the posts that they name. The device named the oldest 256
in each round trip.

**Fix.** The device passes over its unsaved posts with a window that starts at 256 and grows with each saved post, up to 8,192. A
second without progress starts the pass again.

**Test.** The case of this name, and `a_backlog_of_named_posts_takes_few_round_trips_and_a_lost_request_is_repeated`.

**Cost.** Up to 512 KiB of requests are in flight. The home still reads each named post.

**Failed attempts.** A window that doubled up to 4,096 took 6.9 to 8.9 s on a loaded machine.
