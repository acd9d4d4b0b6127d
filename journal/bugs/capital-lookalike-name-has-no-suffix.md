# capital_lookalike_name_has_no_suffix

**Found by** a model that tested the command line and the local network.

**Symptom.** A name with a Greek or Cyrillic capital in place of a Latin one got no suffix.

**Cause.** The skeleton was computed from the lowercase name, in which those letters do not look alike.

**Fix.** A name is also listed under the skeleton of its appearance. A new key for the scanned count makes each feed index its names again.

**Rejected.** Replacing look-alikes first for the only key separates `Мария` from `мария`. One key for the closure of both relations
merges `n` with `v`, by way of Greek `Ν` and `ν`.

**Test.** `tests/cases/commands/capital_lookalike_name_has_no_suffix.py`.
