# A search folds case and accents wrongly

**Found by** a model that tested real processes.

**Symptom.** `HAUPTSTRASSE`, `lodz` and `soren` missed `Hauptstraße`, `Łódź` and `Søren`. `이사` found `이상`, and `かき` found `かぎ`.

**Cause.** The text was only decomposed and lowercased.

**Fix.** It gets Unicode's full case folding from `unicase`, loses strokes by Unicode's confusables, and is composed again. The
catalogs have a new key, and the segments of the old one are erased at the start, with their keys.

**Test.** `search_folding`, and `queries_use_full_case_folding_and_whole_syllables`.

**Cost.** The index is built again once after the upgrade. Meanwhile a search reads the posts.
