# links_are_truncated

**Found by** a model that used the page as a new user would.

**Symptom.** A link ended at the first parenthesis or character beyond ASCII.

**Cause.** The pattern allowed only some ASCII characters.

**Fix.** An address ends at a space, a quotation mark, Chinese punctuation or a bracket that it did not open.

**Test.** "a link has the whole address" in `tests/clients/reading.test.js`.

**Cost.** Chinese text directly after an address becomes part of the link.
