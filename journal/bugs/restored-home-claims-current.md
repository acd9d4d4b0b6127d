# A substitute trusted the claim of a home's earlier disk

- **Found by:** The exhaustive search at depth 3, on five relays.
- **Symptom:** Two homes saved a post and stopped. One was restored from an older disk, and the third home stopped and returned. It was then current without the post.
- **Cause:** A relay keeps another one's claim of completeness across the loss of that disk, since it has fetched the inventory under it. A substitute has not: its channel fetched the restored disk. It counted two complete homes, and the homes inherited its currentness.
- **Fix:** A channel counts only with the claim of the present connection. The check of former homes had the same mistake, and a reported rollback left the claim in place.
- **Test:** `a_restored_home_and_a_returning_one_hide_no_post`.
- **Cost:** A substitute waits for a returning home to catch up before it counts that home as complete.
