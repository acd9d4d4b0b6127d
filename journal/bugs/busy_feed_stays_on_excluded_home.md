# busy_feed_stays_on_excluded_home

**Found by** a model that cut one link between two homes of a feed with 80 kB/s of posts.

**Symptom.** Devices that connected later were not current, although the feed was idle again. With that home cut from both others
(`busy_feed_is_unsaved_behind_excluded_home`), nothing was saved until a substitute had the whole feed: 35 s for 50 MB.

**Cause.** A gateway keeps a flooded tangle at its home, since the flood would slow the next one down too. It did so even at an
excluded home, and nothing evaluated the tangle again when the flood ended.

**Fix.** Only an included home keeps a flooded tangle, and the end of the flood repeats the evaluation.

**Cost.** The followers of a flooded feed catch up once more when its home is excluded.

**Test.** Both cases in `tests/cases/fleet`.
