# Annotations, purges and approvals

A spammer's 5,000 posts took 5,000 calls and 20 s to remove, and the spammer came back by the same invite in 0.3 s. Devices and relays of 90e0eba8 had to stay correct.
Alternatives without figures were not built.

## Where a report lives

| Option | Result |
| --- | --- |
| A `content` post with typed data | It would count as a message, be unread, and show as `unsupported` on 90e0eba8 |
| A `merge` with a clear body | In format 2 that is a control post, which every device needs before its first page |
| A mailbox of the admins | It hides the reporter from the members, but needs relays, expires, and adds a watch to each admin's reconnect |
| An encrypted `merge`, sealed again to the admins | Chosen. It takes the path of every post, and earlier releases ignore it |

These posts are called annotations. Their index is built by the first read after they arrive, so a device that only syncs pays nothing.

## Removing all posts of a member

| Option | Result |
| --- | --- |
| One post that bans an author | Constant size, but 90e0eba8 would go on showing and serving the spam, and the store's bans, retention and restores are all by message |
| A display filter | It erases nothing |
| One removal for each post, signed in batches | Chosen. Erasure, search, unread counts and the bulk undo of a thief's changes work unchanged |

The revocation comes first, so that the relays stop taking spam. Posts that they had taken still arrive afterwards, always so if the admin was offline. A stored record therefore keeps
the purge going. It names the revocation and not only the person, or a member who was granted again and later left would lose all posts.

Removed posts keep their rows in a timeline, and 5,000 of those hid the feed as well as the spam had. The page skips those of former members.

## Approvals

A flag after the existing announcement would be ignored by 90e0eba8, whose admins would then admit everyone. So such an invite has a body type of its own.

An approval could be a post that any admin's device acts on. A stolen key could then have an honest device sign the grant. It is local instead, and the approving device signs.
A decline must be a post: otherwise each repetition of the request would be listed again on the other admins' devices.

## Requests for private messages

| Option | Result |
| --- | --- |
| A mailbox for each identity | Every device would watch one more mailbox at each reconnect, strangers could fill it, requests would expire, and it would not work without relays |
| An annotation in the shared feed that names its recipient | Every member would learn who writes to whom |
| The same, without a name | Chosen. Being in the feed proves the shared membership, and a removal ends the request. Each member's device tries each request once, and stores the result |

The feed's name marks a conversation, because devices store names and so list feeds without opening their graphs. The two members are then checked in the graph.

## Reactions, pins and names

Each is a register, whose last value in display order wins. The order alone was not enough: a removed admin could sign a late timestamp and keep the name for good.
The rule of edits solves that, so registers use its code. Only the last value under each pair of proofs can win, so the index keeps one row for it.

A reaction could have been a change with a clear target, which relays would index. That would tell them who reacts to what, and in format 2 it would tie each reaction to its message.
