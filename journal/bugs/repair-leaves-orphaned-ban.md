# repair_leaves_orphaned_ban

**Found by** a model that tested `doctor --repair`.

**Symptom.** A post whose unsaved deletion is destroyed stays `missing` after the repair, until a restart.

**Cause.** The check for orphaned bans gives up while posts are held, and only a sync started it again.

**Fix.** `Device::repair_posts` starts it after its commit. Before that, the check would miss a deletion that was just signed again.

**Tests.** The case of this name.
