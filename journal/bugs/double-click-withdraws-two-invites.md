# double_click_withdraws_two_invites

**Found by** a model that used the page as a new user would.

**Symptom.** A double click withdrew two invites.

**Cause.** The next row moved under the pointer.

**Fix.** An ended invite keeps its row while the dialog is open, and no button takes the second click of a double click.

**Test.** "a double click withdraws one invite" in `tests/clients/reading.test.js`.
