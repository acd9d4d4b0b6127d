# Posts without their bodies

A new device could show a feed's newest page only after the whole feed, because every ancestor must be authorized first.

## Headers first

With 200-byte bodies, a whole post takes about 276 bytes in a stream and a header 108. Fetching the body later adds 8 bytes
up and 2 down, so the page appears after 39% of the bytes and the whole sync takes 115%. It is therefore used only for a first
sync, or above the 50,000 posts that the convergence promise covers. The newest 128 posts keep their bodies, which saves the page a
round trip.

The receiver asks for bodies instead of the sender pushing them. A push needs no requests, but cannot resume on another relay,
whose log has another order, and cannot serve the page that the user opens.

A deletion is never detached ([parts-and-erasure.md](parts-and-erasure.md)). Otherwise a peer could pass it on without its body, and
the receiver would show the post.

## Receipts

| Option | Cost |
| --- | --- |
| Always name every post | 64 bytes of request and three times 32 of receipts for each post: 58% more than the post |
| Cover the earlier posts of the same key | A revocation that follows a refused post would get no receipt |
| Sign the version 1 statement while it is true, and otherwise a version 2 statement about the named posts | Chosen. Nothing in the usual case; one more round trip for a batch in a feed with a withheld body |

## Events

An event is sent once, so a program would never get the text of a post whose event came first. The stream therefore waits at
such a post until the feed has asked a home. The web page reads pages, and does not wait.

## Tombstones of fetched bodies

Each commit asks for the newest missing body. After a headers-first sync that scan passed one tombstone for every post,
and live posts of the new device took a median of 7.6 s in `bench aged-device --day-count 60`. The index now remembers in
memory where the last scan ended: 17 ms. Both are single runs on a loaded machine.
