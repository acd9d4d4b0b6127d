# Notifications follow the present text and name

**Found by** a model that tested real processes.

**Symptom.** A rename dropped an unread mention from the list, and an edit added one.

**Cause.** The list matched the edited text against the present names.

**Fix.** It matches the original text. The person's last 16 names count too, for the messages that do not follow the rename: by
ancestry in format 1, and by timestamp in format 2.

**Test.** `notifications_follow_present_text`.

**Cost.** An edited post's original is read a second time.
