# A listener on port 0 sometimes had no UDP port

**Found by** CI, where `frames_stay_in_order_through_loss_and_the_move_to_tcp` failed once.

**Symptom.** Tests of QUIC failed in 15 of 40 runs on a busy machine: their connections started on TCP.

**Cause.** The kernel chose a port that was free for TCP, while another socket had that number for UDP. Besides, TCP may win the
race of the first flight when a thread is descheduled, which the tests did not allow for.

**Fix.** A listener on port 0 takes a number that is free for both. The tests hold TCP until QUIC is answered.

**Wrong guess.** The race was first taken for the only cause. With TCP held, a test still got no connection.

**Test.** `port_0_selects_a_number_that_is_also_free_for_udp`.

**Cost.** None.
