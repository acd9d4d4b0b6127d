# long_attachment_name_not_saved

**Found by** a model that tried situations from public bug reports.

**Symptom.** A file whose name has 248 to 255 bytes could be posted, but not downloaded.

**Cause.** The atomic write goes through a temporary name that is 8 bytes longer than the final one.

**Fix.** The file is committed under a short name and then renamed. A name that the prefixes `_` and `2-` push past 255
bytes loses characters before its extension.

**Test.** `tests/cases/attachments/long_attachment_name_not_saved.py`, and `a_prefixed_name_keeps_its_extension_within_255_bytes`.
