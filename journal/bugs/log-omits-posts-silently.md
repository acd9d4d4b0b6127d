# log_omits_posts_silently

**Found by** a model that tested the clients.

**Symptom.** `tangle log` printed 512 of 900 posts of 20 kB without a note, and marked all as read.

**Cause.** A page of the API also ends at 8 MiB, and the command read one page.

**Fix.** It reads earlier pages until it has `--limit` posts or the start of the feed.

**Cost.** It keeps up to 1,000 posts in memory, 64 MiB at the largest size.

**Test.** `tests/cases/commands/log_omits_posts_silently.py`.
