# An erased edit of version 0.1 was never saved

**Found by** a model that tested the operator's tools.

**Symptom.** A post was edited and deleted offline under 0.1.1. After the upgrade one post stayed unsaved, and `tangle sync`
failed for ever.

**Cause.** The upgrade erased the edit's body, which alone names its target. The homes could not tell that it was banned, and
waited for it.

**Fix.** A home signs a [receipt for headers](saved-before-attachment-upload.md) for a `merge` post without its body. It
counts because the device lacks the body too.

**Test.** The case of this name.

**Cost.** The homes keep listing that body as missing.
