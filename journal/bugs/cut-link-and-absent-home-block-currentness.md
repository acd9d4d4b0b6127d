# A cut link and an absent home blocked currentness

- **Found by:** A fault run with eight relays, of which one was down and one had lost two links.
- **Symptom:** With home C absent and no link between homes A and B, the log excluded B, and reads at B never became current. Gateways kept the channels that they had
  at B, and B kept its devices. With six relays, 12 of 80 feeds were never current there. 90e0eba8 fails too.
- **Cause:** `is_server_obsolete` ignored the log, and no view made a gateway look at its routes. As a gateway, B preferred itself to an acting substitute.
- **Fix:** Gateways leave a home that stays excluded. An excluded gateway that reaches one acting relay reads from that, and has its devices try included relays.
- **Wrong guess:** That an excluded gateway should act only while it reaches the leader. The leader may be the other end of its cut link.
- **Test:** `crates/tangle-relay/tests/fleet/cut_links.rs`, and `tests/cases/fleet/cut_link_and_absent_home_block_currentness.py`.
