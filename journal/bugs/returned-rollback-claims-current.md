# A home returned without a post just before its partner timed out

- **Found by:** Seed 9711922 of the simulator, traced by a model that worked on failing seeds.
- **Symptom:** An absent home reached a second one, saved a post with it, and lost the post. The second was cut off. The first returned to the third before that cut timed out, and the third stayed current.
- **Cause:** A silent relay was doubted together with those that were absent when its silence was noticed, and not when it began.
- **Fix:** A relay whose connection began in the last 3 s counts as a partner too. One that has kept its disk vouches again at once.
- **Test:** `a_home_that_returns_empty_before_its_partner_times_out_hides_no_post`.
- **Failed attempt:** Doing the same after a reset connection stalled the replacement of disks in a row beside an absent relay (seed 265).
