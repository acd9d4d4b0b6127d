# thief_deletion_drops_unsent_edit

**Found by** a model that tested the clients, by reading the code.

**Symptom.** A stolen device's deletion dropped the edit that the author had typed or queued, and an undo did not bring it back.

**Cause.** The page could not tell which device had signed a deletion.

**Fix.** The explanation has `is_deleted_by_this_device`. After another device's deletion the page treats the edit as the device
treats the post: it hides it, keeps it for the retention period, and offers it again after a restore.

**Test.** "edit returns when a thief's deletion is undone" and "a typed edit is erased" in `tests/clients/theft.test.js`.

**Cost.** The edit stays in the browser for that period, by the browser's clock. A revocation does not suspend its expiry.
