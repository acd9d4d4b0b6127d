# a_relay_with_long_iterations_sends_its_inventory_within_the_time_of_convergence

**Found by** a model that traced `partition_collapses_loaded_fleet`.

**Symptom.** Even with all relays included after 15 s, devices converged only after 36 s, when the relays had caught up.

**Cause.** A saturated relay scanned 64 tangles in each iteration. At 0.5 s an iteration, the inventory of 3,300 tangles took 25 s.

**Fix.** Scans and offers get 20,000 tangles for each second of the last iteration, up to 1,024.

**Test.** The one in the title.

**Cost.** Up to about a fifth of a core while a saturated relay scans or offers.
