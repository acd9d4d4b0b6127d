# closed_database_loses_draft_files

**Symptom.** After the browser had closed IndexedDB, a draft's files were not stored.

**Fix.** A closed or failed connection is opened again by the next transaction.

**Test.** The case of this name.
