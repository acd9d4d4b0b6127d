# A damaged part was not fetched from the other homes

**Found by** a model that tested attachments and public feeds.

**Symptom.** One flipped bit on the serving home stopped a download, although two homes had the file.

**Cause.** The store asked for the part again, but only open channels heard that, and replica channels close after 30 idle seconds.

**Fix.** `BodiesNeeded` starts a [content stage](status-wait-ignores-attachments.md) with each other holder, which opens a channel.

**Tests.** The case `damaged_attachment_not_refetched`, and `a_damaged_part_is_fetched_again_after_the_replica_channels_have_closed`,
whose damage is too large to correct in place.

**Cost.** Up to two channels for each damaged part or restored post.
