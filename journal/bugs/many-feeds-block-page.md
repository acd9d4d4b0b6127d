# many_feeds_block_page

**Symptom.** With 8,000 feeds, each refresh blocked the page for over a second.

**Cause.** Each feed's name was compared with all others.

**Fix.** One pass groups the names.

**Test.** The case of this name.
