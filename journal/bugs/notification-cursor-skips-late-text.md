# The cursor of notifications skips a late text

**Found by** a model that tested real processes.

**Symptom.** `GET /v1/notifications?after=` omitted a mention whose text arrived after its header.

**Cause.** It skipped the feeds without a new entry.

**Fix.** It also examines the feeds with a late arrival after the cursor.

**Test.** `notification_cursor_skips_late_text`.

**Cost.** None measured. Only the texts of a feed's newest unread messages cause a late arrival; an older one is listed with the
feed's next post.
