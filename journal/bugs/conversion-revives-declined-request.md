# conversion_revives_declined_request

**Found by** a model that read public bug reports.

**Symptom.** A declined conversation was requested again after its conversion.

**Cause.** The request named the tangle with the lower ID, and the dismissal only the predecessor.

**Fix.** A request names the first tangle.

**Test.** The case of this name.
