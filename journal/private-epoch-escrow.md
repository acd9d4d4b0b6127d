# An escrow for private epochs

A device that replies to a page before it has the feed's control posts writes under a private epoch, and links that later. If it
was removed or unfollowed the feed first, the saved reply stayed unreadable for good.

The link must not reach anyone who was removed before a post that the author had read. The author does not know who that is.

| Option | Result |
| --- | --- |
| Count the post as saved only once its link is, seal the link with all control posts, and deliver it by mailbox after a removal | Not built. A removed member can fetch only the sparse past of its removal, so it never has all control posts. Its post would stay unsaved and unreadable. Every early reply would also wait for the whole download of control posts before it is saved |
| Mail the secret to the owner's newest keys | Not built. The author must return online after its removal, mailboxes expire, and the owner's identity log may lag a revocation that the feed has |
| Write under the unverified epoch | Unsafe: anyone can make one up, and it may predate a removal that the author knows |
| Seal the secret to known members, under the unverified epochs that the author has read | Chosen |

Opening the escrow takes two things. A recipient's key excludes everyone whose revocation the author knew. The secrets of the
unverified epochs exclude everyone to whom a post that the author had read was closed. Those are the two sets that format 1
excludes. A private epoch is not reused after its device has read under a further unverified epoch.

The escrow is the common part of the announcement, and a home signs no receipt for a post before it has that. So a saved reply needs
nothing more from its author, and saving is as fast as before. Earlier releases ignore the part.

## What remains

- If the author cannot link the epoch, one of at most 16 members must come online with this release. A newcomer that has only its
  own grant knows few members, and always the owner.
- An epoch that never becomes valid keeps the escrow closed. The author then has the warning `unverified_epoch`, as before.
- An author whose download takes over 4 s may link the epoch concurrently with a recipient. That costs one more announcement.
