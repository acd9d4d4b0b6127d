# The virtual network reported silence too early

**Found by** the test `the_replacement_of_a_relay`, after unrelated changes had moved its first author to the draining relay.

**Symptom.** One post took 229 ms to be saved, against a limit of 208 ms.

**Cause.** When heartbeats stop, the model draws the age of the last one. It drew from the receiver's interval, 10 s for a device,
instead of the sender's 1.5 s. So a device mostly saw its gateway as silent at the instant of a close, and began a slow
handshake 20 ms before the refusal that would have started a fast one. A real transport measures that age.

**Fix.** An endpoint remembers its peer's interval.

**Test.** `the_replacement_of_a_relay`, unchanged. The model has no test of its own for this.

**Cost.** Simulated devices notice a dead gateway later, as real ones do, so seeds give other traces.
