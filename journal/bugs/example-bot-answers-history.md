# example_bot_answers_history

**Symptom.** A bot that started during its feed's download answered old posts.

**Fix.** The first run waits for `is_current`. An app could not tell whether the device has a network, so the status has `has_network`.

**Test.** The case of this name.
