# Mentions know only ASCII words

**Found by** a model that tested real processes.

**Symptom.** `301@王伟` and a mention after 16 email addresses notified nobody. `@Tomás` and a URL notified Tom.

**Cause.** Only ASCII letters and digits continued a word, and the limit of 16 counted marks.

**Fix.** Unicode's letters, digits and marks continue a word, except in scripts without spaces and in Hangul. The limit counts
people, and names are found by a search in their sorted list. The word boundaries of UAX 29 were rejected, since `@Tom's` has
none after the name.

**Test.** `mention_boundaries`, and `a_mention_ends_at_a_word_boundary_and_is_no_part_of_an_address`.

**Cost.** `a@吴林` is now a mention, as `OK@王伟` must be, so an existing test's address became `a@吴林.cn`.
Every mark of a text is examined. The index of notifications is built again once.
