# cancelled_opening_repeats

**Found by** simulator seed 1442, which never ended.

**Symptom.** A damaged relay ran ever more load jobs, while its virtual time stood still.

**Cause.** The checker read every log after each step, in blocking calls. Each cancelled the opening that a parked step had
started, and a small cache closed the graph again before the step was repeated. Two parked tangles doubled the jobs each time.
The nodes make blocking reads only at their start, so no user is known to have met it.

**Fix.** A blocking read that opens a graph resumes its parked callers, which keeps it open for them.

**Test.** `a_blocking_read_that_cancels_an_opening_resumes_its_parked_callers` in `crates/tangle-store/tests/store/loading.rs`.

**Wrong guess.** That the errors which all callers now share caused it.
