# the_hello_of_a_relay_does_not_wait_behind_the_input_of_devices

**Found by** a model that traced `partition_collapses_loaded_fleet`.

**Symptom.** After a healing, the same links were established and closed three times.

**Cause.** A connection counted as a relay's only after its `PeerHello`, which therefore waited behind a hundred devices' sockets. The attempt timed out first, while
the other end already used it.

**Fix.** It counts as one from the handshake on, if the roster lists its key.

**Test.** The one in the title.

**Cost.** None.
