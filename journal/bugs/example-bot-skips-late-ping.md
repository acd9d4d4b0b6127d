# example_bot_skips_late_ping

**Found by** a model that tested the clients.

**Symptom.** The example bots never answered a ping whose key arrived late.

**Cause.** They ignored `post_update` and `key`.

**Fix.** They store the IDs of such posts beside their cursor.

**Test.** The case of this name.
