# signal_truncates_follow_output

**Found by** a model that tested the fixes of commands and roster forks.

**Symptom.** After SIGTERM, `log --follow` exited 0 in the middle of a line.

**Cause.** A regression of [the write on another thread](blocked-follow-output-freezes-device.md), which the exit did not await.

**Fix.** It writes by line, and waits up to 2 s for the last one.

**Test.** `tests/cases/commands/signal_truncates_follow_output.py`.
