# A backup during a migration was empty

**Found by** a model that tested upgrades.

**Symptom.** A backup that overlapped a relay's first start after release 0.1 had no posts, and called the store damaged.

**Cause.** The backup read the format version once. It labelled a copy of the migrated files as format 1, and migrating that copy
deleted its packs.

**Fix.** Each pass reads the version before and after it copies, and a change starts another pass.

**Test.** The case `backup_during_migration_is_empty`.

**Cost.** None.
