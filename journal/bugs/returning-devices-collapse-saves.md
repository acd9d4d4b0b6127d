# returning_devices_collapse_saves

**Found by** a model that pushed the system to its limits.

**Symptom.** Nine devices returned together with one unsaved post in each of 71,100 feeds. A third were unsaved after 60 s.
In turn, they needed 30 s for all.

**Cause.** Each repeated request reached three homes, and each home opened the tangle's graph to look the post up. With that
many tangles, the graph had been closed again since the last repetition.

**Fix.** A [watch](../receipt-watches.md) is looked up once, and is then matched against the posts of each commit.

**Cost.** None beyond that of the watches.

**Test.** `tests/cases/overload/returning_devices_collapse_saves.py` and `a_delayed_save_sends_no_further_request_to_a_home`.
