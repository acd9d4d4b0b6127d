# rename_misses_feeds

**Found by** a model that tested the previous fixes.

**Symptom.** A new display name never reached a feed that the renaming device did not follow at that moment.

**Cause.** A rename made one pass over the followed feeds.

**Fix.** The renaming device records which feeds link the name, and links it in any other once it follows that and the person has
a role. If every device did, each rename would cost a post for each device in each feed.

**Test.** The case of this name.

**Cost.** One stored value for each feed after a rename.
