# lan_evicting_parent_hides_texts

**Found by** a model that tested the local network.

**Symptom.** Without an uplink, a new member's texts stayed `missing` for minutes, although their author ran on the same segment.

**Cause.** Texts were fetched only on the open channels, whose peers had evicted them. The search among other neighbors covered only files.

**Fix.** Without a relay, the search also covers the newest missing text. It asks the author, and other readers until 8 have answered.

**Cost.** A text that nobody has makes each device dial those neighbors. If the author is absent and those readers lack the text, it
still waits for a random sync.

**Test.** `a_member_gets_the_texts_that_its_local_peers_have_evicted_from_their_author`.
