# A cut link and an absent home block currentness (open)

Found in a fault run with eight relays, of which one was down and one had lost two links. Four of 40 feeds were not current until
the links returned, although the log had excluded one end, and every post was there. A cut link alone costs nothing.

Let A, B and C be a feed's homes, with C absent and no link between A and B. After 5 s the log excludes B, and A acts with a
substitute. But `choose_server` in `mesh/selection.rs` ranks the available homes without regard to the log, so a gateway keeps
choosing B if that is local or first in rank. B reaches only one acting store, so its reads never become current, and
`is_server_obsolete` never moves them. With four relays and a gateway that reached all running ones, 9 of the 18 feeds with these homes
stayed so: exactly those in which B ranks before A.

A device whose gateway is the excluded end also stays on it. With six relays, one down and two cut links, 12 of 80 feeds were never current there.

`tests/cases/fleet/cut_link_and_absent_home_block_currentness.py` is the expected failure. 90e0eba8 fails it too.
