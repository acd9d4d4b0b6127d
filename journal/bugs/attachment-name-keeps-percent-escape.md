# attachment_name_keeps_percent_escape

**Found by** a model that tested attachments.

**Symptom.** A quotation mark in a file's name arrived as `%22`.

**Cause.** Browsers percent-encode it in a form, and leave `%` alone, so the API cannot tell the two apart.

**Fix.** The page replaces quotation marks and line breaks with `_` first.

**Test.** The case of this name.
