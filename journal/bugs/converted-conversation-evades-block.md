# converted_conversation_evades_block

**Found by** a model that read public bug reports.

**Symptom.** A conversation that was renamed and converted became an ordinary feed, which a block did not end.

**Cause.** The successor starts with the present name.

**Fix.** The predecessor's first name decides.

**Test.** The case of this name.
