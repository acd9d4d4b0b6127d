# outsider_gets_503_after_restart

**Found by** the chaos scenario `removal`, in 1 of 8 runs on a busy machine.

**Symptom.** A device without a role published just after its start, and got 503 `feed_downloading` in place of 403.

**Cause.** The fix of [a writer's 403](writer-gets-403-during-download.md) took a channel that the relay had yet to
refuse for a download.

**Fix.** Such a publish waits for the relay's first answer, and is then tried again.

**Test.** The chaos scenario, which shows it only now and then.
