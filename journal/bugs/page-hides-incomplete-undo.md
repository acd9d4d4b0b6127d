# page_hides_incomplete_undo

**Found by** a model that tested the clients, by reading the code.

**Symptom.** **Undo them** closed without a message although edits stayed in effect, or restored posts lacked their texts.

**Cause.** The page ignored `remaining_ids` and `missing_text_count` in the response.

**Fix.** A dialog reports both.

**Test.** "an undo reports the edits that stay and the texts that are missing" in `tests/clients/theft.test.js`, with a mocked response.
