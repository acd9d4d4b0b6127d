# Where the page keeps drafts

**Problem.** Drafts were in local storage, with a snapshot and the files in IndexedDB. Both are LevelDB in Chromium, whose log keeps removed
values, so a deleted post stayed in the profile. One key for each feed also let a busy tab's Send erase another tab's newer draft.

Three requirements conflict. A closing tab can only write synchronously, which means local storage. A browser that is short of space evicts
everything but local storage. And whatever local storage alone could once decode, its log can decode later.

| Option | Result |
| --- | --- |
| Ciphertext in local storage, keys in the private file system | [Lost queued posts](bugs/encrypted-drafts-lose-queued-posts.md) when one store failed |
| Only the private file system | Loses the last input of a closing tab, and every unsent post in an eviction. Not built |
| Padding writes that force a compaction | Depends on one browser's buffer sizes. Not built |
| **The private file system, and local storage only from a closing tab** | A draft that is sent in the same visit leaves no copy. Chosen |

The remaining copy is forced by the three requirements. The cost is a new way to lose a draft: the browser must be killed, and then evict the
origin before the page is opened again. Chromium also does not sync these files, so a power loss can cost the last seconds.

**Firefox** lost the last input in 6 of 14 closes of a tab. It seems to abort the first listener of `pagehide`: with another one ahead, none of 7 was lost. A listener of `beforeunload` wrote
in 7 of 7, so both events copy. So would `visibilitychange`, but that leaves a copy at each switch of tabs.

**Tabs.** Without local storage there are no `storage` events. Each tab has all records in memory and broadcasts its writes. The highest version
wins everywhere, so files, copies and messages merge in any order. Each version is a file of its own, so no tab holds a handle that another
needs, which is what a frozen tab broke in the earlier attempt.

- A draft's content has a key for each draft ID. Its removal has the version that the tab saw plus one half, so concurrent input outranks it.
- A queued post's removal has the highest version. Otherwise a stale tab's update would queue it again.
- A draft's removal is stored after the post that has its content. The first version skipped that post once an attempt to send it had written a later
  version, so a full disk or a kill lost both. The later version now takes its position.
- A tab that gets the outbox lock first sends a message to itself, through the same channel, and so applies the earlier broadcasts.
