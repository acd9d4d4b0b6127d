# refilling_last_home_blocks_feed

**Found by** a model that returned a home over 1 Mbit/s, while two substitutes served its feed of 8 MB.

**Symptom.** A new reader had at most 353 of 4,000 posts after 10 s, and no post was saved, until that home had caught up.

**Cause.** Gateways preferred any available home to a substitute, and moved their open channels to it as soon as it connected.

**Fix.** A home that is excluded and has not caught up ranks below the acting substitutes. Channels return to it at its inclusion.

**Cost.** If all three homes of a tangle are catching up, a read makes an acting substitute copy it.

**Test.** The case, and the states of `mesh/choice/tests.rs`.
