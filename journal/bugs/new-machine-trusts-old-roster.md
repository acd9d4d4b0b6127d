# A new machine trusts the roster of its configuration (a limit)

**With the [fleet log](../fleet-log.md).** A new machine now needs all relays of its configuration's roster to be new too, where half sufficed. For a first roster of one relay that is the same state as its first start. [relays.md](../../docs/relays.md#currentness) states the limit. The rest of this file describes the inference before the log.

- **Found by:** A model that fixed `wiped_first_relay_claims_current`.
- **Symptom:** The first relay of a network that began with one relay lost its disk and run file while the others were down. Devices were current without saved posts.
- **Cause:** Only the devices knew the newer roster, and they did not know their gateway's version.
- **Fix:** A gateway sends its roster also to a device with a newer one. That device ignores `is_current`, and reconnects once the gateway has caught up.
- **Test:** `a_device_is_not_current_by_a_gateway_with_an_older_roster`.
- **Cost:** A device that gets ahead of its gateway during a roster change reconnects once.

## Open

A device that has never seen the newer roster, or runs an earlier release, is still misled. For the former, the files and messages of
relay and device equal those of the relay's first start, which must become current.

`a_first_relay_on_a_new_machine_hides_no_post` is the expected failure.
