# `feed restore` offers nobody from before a conversion

**Found by** a model that tested conversions on real processes.

**Symptom.** The warning named a member, and the command found nobody.

**Cause.** It read only the successor.

**Fix.** The list has the lapses of both tangles, each from the tangle with the original revocation. Warnings and reports name the
feed once, by its ID.

**Test.** `tests/cases/conversion/conversion_hides_lapsed_members.py`.

**Cost.** None measured.
