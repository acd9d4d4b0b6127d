# An interrupted conversion cannot be repeated

**Found by** a model that tested conversions on real processes.

**Symptom.** The owner had two feeds of one name. With the new ID the command succeeded, and converted nothing.

**Cause.** The successor was listed before a notice named it, and any feed of format 2 counted as converted.

**Fix.** An own successor without messages is hidden until a notice names it. The command with its ID continues the conversion of
the predecessor.

**Test.** `tests/cases/conversion/interrupted_conversion_cannot_be_repeated.py`.

**Cost.** None measured.
