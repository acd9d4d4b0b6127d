# Which copies a device must keep

Four scripts lost saved posts in plain use or after a theft. In each, a device gave up, or never had, the copy on which a restore depended.
The options were compared by reasoning, and only the chosen ones were built.

## Evicting a restored post

| Option | Verdict |
| --- | --- |
| Evict nothing of a feed with unsaved posts | On a full disk or at a quota, posts stay unsaved, and the unfollow that should make room frees nothing. It also misses a member who only carries the restore |
| Treat a message that this device restored as its own | It misses the carrier too |
| Count no receipt for headers | Necessary, and not enough: a home that lacks the restore signs with full coverage, since a banned post lacks nothing |
| A restored entry needs receipts for the heads, with their causal pasts | Chosen. Those prove that the homes have the restore, and lack no body |

`select_evictable_entries` is the one rule for unfollows and budgets. Deleting a left feed asks for every entry, the restores among them, and counts
receipts for headers only after an upload. The store's expiry erases only withheld bytes, which no eviction touches.

## Files of a deleted post

| Option | Verdict |
| --- | --- |
| Every device downloads every own file | The only one that covers a device which is off for the homes' whole period. A phone or a browser would download years of photos, and no budget could free them |
| Fetch the files when the erasure arrives | Chosen. It costs only the erased posts' files |
| Download the own files of a feed when it is unfollowed | An unfollow is meant to free space |
| Sync an unfollowed feed daily while an own file is absent | Chosen. It costs the feed's new posts, which are evicted again |

The request of a restore looked right for that fetch, and is not. A home that lacks the bytes asks the author's devices for them, and retains them for
a new period. A device that returned after a month would have put the deleted text back on three homes. So this fetch names the erasure, as requests
outside a restore already do, and the home then answers only from its store. A home of 5e1c89f8 still asks, until it is upgraded.

A thief can follow the deletion with a restore that it does not supply. The post is then withheld, and not banned, and a supplied text would lift that.
So the device asks for retained bytes only in its requests for files, and stores those without a lift.

## What remains

- A device that gets no deletion within the homes' period has the text without the files, and an undo restores only that.
- A full disk deletes a large unfollowed feed. A thief's later deletion then has only the homes' period.
- Texts of the person's other keys that 5e1c89f8 has evicted return only with a read or a follow.
