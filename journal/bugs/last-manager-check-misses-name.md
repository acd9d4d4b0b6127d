# last_manager_check_misses_name

**Found by** a model that tested the clients.

**Symptom.** The last `manage` device revoked itself without `--force`, if its name had a trailing space or a decomposed
accent.

**Cause.** The check compared bytes, and the lookup compared normal forms.

**Fix.** Both use `matches_key`.

**Test.** `tests/cases/keys/last_manager_check_misses_name.py`.

**Cost.** None.
