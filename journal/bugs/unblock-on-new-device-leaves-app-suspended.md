# unblock_on_new_device_leaves_app_suspended

**Found by** a model that tested the previous fixes.

**Symptom.** An unblock on a newly paired device did not give a converted conversation back to the person's app.

**Cause.** The block's record named both tangles. The new device did not know of the conversion, so its record resumed only one.

**Fix.** A record that resumes a tangle ends each suspension that names it, with all of that suspension's tangles.

**Test.** The case of this name.

**Cost.** None.
