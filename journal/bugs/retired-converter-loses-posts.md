# The posts of a retired device that converted a feed offline are in no feed

**Found by** a model that tested conversions on real processes.

**Symptom.** The posts were saved, and no other device showed them.

**Cause.** `Graph::list_successors` omits a successor that only a revoked key names, so nobody followed it.

**Fix.** Such a successor is superseded: members follow it as a separate feed. It still does not continue the feed, since a thief
can sign the same posts.

**Test.** `tests/cases/conversion/retired_converter_loses_posts.py`.

**Cost.** A stolen key can add up to four feeds to each member's list, if its notices reach them. Those feeds have separate roles.
