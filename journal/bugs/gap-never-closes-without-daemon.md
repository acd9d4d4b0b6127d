# gap_never_closes_without_daemon

**Found by** a model that tested the command line.

**Symptom.** Without a daemon, a missing key was never requested or answered.

**Cause.** `sync` exited before the random delay of the request or the answer had ended.

**Fix.** `sync` waits for requests and answers that are due within 8 s, and for the answer to its own new request.

**Cost.** A `sync` that meets a gap or a request takes up to 15 s longer.

**Test.** `tests/cases/events/gap_never_closes_without_daemon.py`.
