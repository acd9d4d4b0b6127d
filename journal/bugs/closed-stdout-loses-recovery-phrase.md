# closed_stdout_loses_recovery_phrase

**Symptom.** `init >&-` exited 0, and nobody had the phrase.

**Cause.** Rust's runtime connects a closed descriptor 1 to `/dev/null`, so the write succeeds.

**Fix.** `init --name` refuses the null device.

**Rejected.** Telling the runtime's descriptor from a deliberate one by its read-write mode: Python's `DEVNULL` has that mode too, and either loses the
phrase. Printing it to stderr instead would put it in logs.

**Test.** The case of this name.
