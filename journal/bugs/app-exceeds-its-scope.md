# app_exceeds_its_scope

**Found by** a model that read the code of reactions.

**Symptom.** An app cleared a reaction that its person, or another app, had set.

**Cause.** A person has one register for each emoji, and the last value won, whichever key had signed it.

**Fix.** A device refuses to sign that. For apps that sign it anyway, a reader takes an app's clearing as the withdrawal
of that key's own value.

**Test.** `tests/cases/devices/app_exceeds_its_scope.py`, and `earlier_app_exceeds_its_scope.py` for the reader.

**Cost.** A person's reaction that an app has cleared shows again, while earlier releases still hide it.
