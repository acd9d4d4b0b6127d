# Serial key requests delay reading (open)

Found by the simulator: in seed 13101825 at e47660e, a post reads as `AwaitingKey` 10 s after healing. A dishonest device grants a
role without a share, and the new member lacks five epochs of one author. It requests one 2.5 s after healing. The answer at 6.2 s
opens four. It requests the fifth at 7.9 s, and the holder's delay of up to 4 s has not ended at 10 s.

`request_gaps` requests one epoch of each author in a round, so that epochs which nobody holds cost few posts. A round takes up
to 2 s for the request and 4 s for the answer, so two rounds can exceed the 10 s of promise 5.

No fix was attempted. More requests in a round would let a dishonest author cause more posts.

`serial_key_requests_delay_reading` in `crates/tangle-device/tests/device/encryption/gaps.rs` is the expected failure. Of six
epochs, one is open after 10 s, and all after 70 s.
