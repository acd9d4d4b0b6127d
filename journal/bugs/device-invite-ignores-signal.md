# device_invite_ignores_signal

**Found by** a model that tested the fixes of restores and commands.

**Symptom.** Beside a blocked `log --all`, `device invite` outlived SIGINT, and its ticket still paired.

**Cause.** The first fix of [pairing_interrupts_export](pairing-interrupts-export.md) waited for other commands after a signal too.

**Fix.** That wait is part of the pairing, which a signal cancels.

**Test.** `tests/cases/commands/device_invite_ignores_signal.py`.
