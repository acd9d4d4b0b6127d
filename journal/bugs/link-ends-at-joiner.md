# link_ends_at_joiner

**Found by** a model that tested the page.

**Symptom.** A link with U+200C or U+200D, which Persian and Sinhala words contain, opened a shorter address.

**Cause.** An address ended at every invisible character.

**Fix.** The two joiners are part of an address. Other invisible characters still end it.

**Test.** "a link keeps its zero-width joiners and non-joiners" in `tests/clients/reading.test.js`.

**Cost.** None.
