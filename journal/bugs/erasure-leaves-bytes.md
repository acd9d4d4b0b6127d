# An erasure could finish while a removed file still had the text

**Found by** a model that reviewed the store's code. Another then reproduced the first cause by failing `unlink`.

**Causes.** Both concern the file that a compaction has replaced, which may hold a second copy of an erased body.

- The error of its removal was ignored. The erasure went on and completed, and the file stayed until the next start.
- A browser's `SlotDisk` removes a file by writing the table of names and then truncating the slot. A worker that ended
  between the two, or a failed truncation, left the bytes in a slot without a name until its reuse.

**Fix.** The store remembers segments and packs that it could not remove. They hold back erasures like any other second copy,
and are removed again on the timer of failed maintenance. `SlotDisk` truncates unnamed slots when it opens, and repeats a failed
truncation in `sync_directory`, which every erasure calls last.

**Tests.** The case `failed_unlink_keeps_erased_text` injects the error in a real process.
`an_erasure_that_needs_a_compaction_leaves_no_bytes_whichever_call_fails` fails each disk call in turn; before the fix,
call 45 left the text in a segment. `an_interrupted_removal_keeps_the_name_or_leaves_no_bytes` covers the slots.

**Cost.** While a file cannot be removed, erasures stay pending, and the log repeats a warning. A browser reads the length of each
unnamed slot at its start.

The simulator's seeds that left erased bytes were not traced to these causes.
