# Retiring the converting device undoes the conversion of an unfollowed feed

**Found by** a model that tested conversions on real processes.

**Symptom.** In 3 to 6 of 24 feeds the tangles became separate feeds, and an absent member never got the later posts.

**Cause.** The key notice names only the successors whose roots the device holds, and did not wait for an unfollowed one.

**Fix.** The notice has each missing successor synced, and waits until its root has arrived or a current home lacks or refuses it.

**Test.** `tests/cases/conversion/key_revocation_splits_converted_feed.py`.

**Cost.** The notice also waits for the successor's homes. The revocation is linked in the feed meanwhile.
