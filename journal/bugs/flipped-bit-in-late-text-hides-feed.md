# A flipped bit in a late text hid all later posts

**Found by** a model that injected disk faults into real devices.

**Symptom.** A device that had downloaded a feed headers first showed 10 of 2,011 posts after one bit of one text flipped.

**Cause.** A body that arrives after its post is a blob, and blobs were not corrected. A damaged one made its whole entry count as
lost, although the header and the signature were intact.

**Fix.** A read corrects one byte and verifies the body against its hash. After wider damage it returns the post without the body,
and the store lists that body as missing. Only the index changes for that, to what a rebuild would derive.

**Tests.** `a_read_of_a_destroyed_body_returns_its_post_and_an_erasure_removes_the_rest`, the other tests in `blob_damage.rs`, and the
case `flipped_bit_in_late_text_hides_feed`.

**Cost.** None for intact bodies.
