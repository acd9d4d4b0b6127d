# `relay check` passed a damaged commit of values

- **Found by:** A model that tested the operator's tools.
- **Symptom:** A backup with a damaged block passed, and lost it at the next rebuild of its index.
- **Cause:** The check read posts and the log's tail, and took values from the index.
- **Fix:** It scans every record of every segment and pack.
- **Test:** `tests/cases/operator/check_passes_damaged_commit.py`.
- **Cost:** A second pass over the log.
