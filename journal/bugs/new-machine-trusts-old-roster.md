# A new machine trusts the roster of its configuration

- **Found by:** A model that fixed `wiped_first_relay_claims_current`.
- **Symptom:** The first relay of a network that began with one relay lost its disk and run file while the others were down. It started a new network, and devices were current without saved posts.
- **Cause:** Its files equalled those of its first start, which must become current.
- **Fix:** A new configuration has a token, which the first start overwrites. Empty relays without a token or a run file start no log while they are most of their roster, until the operator's `network status` has shown that no later roster exists.
  A gateway also sends its roster to a device with a newer one, which then ignores `is_current`.
- **Tests:** `a_first_relay_on_a_new_machine_hides_no_post`, and `tangle-relay/tests/fleet/first_start.rs`.
- **Limit:** A copy of the configuration from before the first start has the token again. Every input of the relay then equals that of its first start, so no rule can
  tell them apart. The commands therefore overwrite the token in the network directory too. [fleet-log.md](../fleet-log.md#the-first-start) has the options.
