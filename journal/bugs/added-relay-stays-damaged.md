# added_relay_stays_damaged

**Found by** the simulator, seeds 9612231 at 6eefbd6 and 9700788 at 8dab55d.

**Symptom.** A relay found a damaged record seconds after it was added, while other relays drained. Its store stayed incomplete.

**Cause.** Inventories do not count for a damaged tangle, so with draining former homes it needs a current home's voucher. A new relay
ignores vouchers at first, and a channel reports `is_current` only once.

**Fix.** A tangle that is stale after that delay, and has ignored a voucher, opens its replica channels again.

**Test.** `an_added_relay_repairs_damage_from_its_voucher_delay_while_two_former_homes_drain`.

**Rejected.** Applying the ignored voucher later. The delay exists because it may be outdated.
