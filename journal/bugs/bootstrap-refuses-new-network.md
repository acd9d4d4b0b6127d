# bootstrap_refuses_new_network

**Found by** `the_operators_guide_works_as_written`, which failed once on a loaded machine.

**Symptom.** `network bootstrap` said "the network is not new" of a new network, and advised a forced removal.

**Cause.** A relay's status calls its store complete only once that is durable. The command read the status that followed
its request at once, and took a commit in flight for a refusal. The bootstrap itself was reported before its commit.

**Fix.** The relay answers that status request once the commit has ended. The command fails if a majority does not answer.

**Test.** `tests/cases/fleet/bootstrap_refuses_new_network.py`.

**Cost.** The command takes up to one commit and 250 ms longer.
