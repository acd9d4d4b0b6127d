# A restart with a majority down blocked currentness

- **Found by:** A model that fixed [absent_wiped_added_block_currentness](absent-wiped-added-block-currentness.md).
- **Symptom:** One home of five relays was absent, and a second was wiped while the third restarted. Their feeds stayed not current.
- **Cause:** A witness discarded its observations once a majority was disconnected, since relays that seem to stop may run on behind a firewall.
- **Fix:** It keeps them, and then attests only a partner whose connection closed in order, and whose run file shows that the lost store did not run again.
- **Tests:** `a_restarted_home_refills_an_empty_one_after_a_majority_was_down`, and `no_witness_covers_a_home_that_ran_unseen_while_a_majority_was_down` for the other direction.
- **Limit:** After a reset connection the wait remains, as in [hung_home_and_new_disk_block_currentness](hung-home-and-new-disk-block-currentness.md).
