# A new disk replaced the sponsors on all relays

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After one disk replacement, two vouched people were each other's sponsors, and so strangers.
- **Cause:** The refill committed old grants before the sponsors' table had arrived. The relay derived records of version 0 from them, which won wherever the sponsor's ID was greater.
- **Fix:** A relay creates no record while a connected relay's tables are unmerged since its start. It reviews the feeds of those grants afterwards.
- **Test:** `tests/cases/operator/disk_replacement_makes_members_strangers.py`.
- **Cost:** A grant vouches later by the time of that pull. Cycles from before the fix stay until the next post in a vouched admin's feed.
