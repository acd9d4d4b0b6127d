# damped_home_delays_save_of_large_feed

**Found by** a model that tested the core.

**Symptom.** A home that had crashed often stayed excluded when a second home stopped. Saves waited for a substitute's copy beside two running homes.

**Cause.** The damping of inclusions ignored what the exclusion cost.

**Fix.** A relay is not damped while a checkpoint is pending and another excluded relay may share tangles with it. A checkpoint shows that all substitutes
have their copies, so the damping holds again exactly when it makes no feed wait.

**Cost.** While checkpoints stall beside an absent relay, a flapping one causes two views for each failure, up to one inclusion in 10 s.

**Tests.** The case, which no longer repeats its attempt, and `a_damped_home_is_included_unless_the_substitutes_have_their_copies`.
