# admin_handles_report_about_own_post

**Found by** a model that tested the page.

**Symptom.** An admin whose post was reported was offered **Remove author**, and could dismiss the report for the owner.

**Cause.** Neither the page nor the rule for dismissals compared the admin with the post's author.

**Fix.** The page omits the button. The author's dismissal counts only for the author, unless that is the owner.

**Test.** `an_admin_dismisses_a_report_about_their_own_message_only_for_themselves`, and "an admin is not offered their
own removal for a report" in `tests/clients/theft.test.js`.

**Cost.** A device decrypts each report that one other admin has dismissed, once for each start. Earlier releases still
hide the report.
