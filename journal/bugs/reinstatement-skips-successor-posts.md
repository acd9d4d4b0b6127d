# reinstatement_skips_successor_posts

**Found by** a model that tested the previous fixes.

**Symptom.** A reinstatement left a leaver's purged posts in the successor removed, and the leaver was not listed as removed.

**Cause.** The successor had only the departure, and each tangle was asked by itself whether an admin had removed the person.

**Fix.** A removal in the predecessor lists the person, and selects the successor's removals of posts from its time on.

**Test.** The case of this name.
