# edit_reports_absent_file_as_saved

**Found by** a model that tested the core under load.

**Promise.** ATT-1 (a post is saved only once two homes have all of its files), CUR-5 and B1.

**Symptom.** Plain use. A phone has not uploaded a post's file. The person's laptop edits the post, and then reports `is_saved: true` and
`receipt_count: 2`; `tangle log` prints `[edited] [saved]` above the file's name. Only the phone has the file, so losing the phone loses it.
By reading, an admin who hides and shows the post gets the same answer, and an interrupted upload triggers it like the direct sync.

**Frequency.** Every run (3 of 3). 7edd28b has it too.

**Cause.** `render_text` (`tangle-device/src/view/reader.rs:146` to `:151`) takes the least saved state among the posts that this device
signed. The original has none there, so the edit's receipts decide alone. The check at `:152` covers only restored parts.

**Fix.** A post with another device's attachments has no `is_saved` once the change is saved, as on every other device that did not sign it.

**Test.** `tests/cases/attachments/edit_reports_absent_file_as_saved.py`.

**Cost.** A client that polls `is_saved` after such an edit must also stop when the field is absent.

**Rejected.** Homes could withhold the edit's receipt until they have the original's files, but an abandoned upload would then block the edit.
