# The city after the fixes of overload and completeness

## The questions

One machine cannot give 40 relays their load of 10,000 devices each, so these need a fleet of VMs.

1. With 40 relays: where does the time of 8695c04b go, when healthy, with a tenth down and 5% starved, at a carrier's return, and after a lost zone and a partition?
2. With 200 relays: what are the latencies and the CPU time after the work on speed? Does the fleet recover from each fault, and can the saved posts be read back?
