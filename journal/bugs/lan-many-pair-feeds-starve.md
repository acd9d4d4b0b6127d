# More than 64 neighbors evicted each other

**Found by** a model that stressed a local network.

**Symptom.** One person had a two-person feed with each of 90 neighbors. Some feeds took from 11 s to over 40 s, and the idle devices
redialed about 200 times a second.

**Cause.** At 64 connections a device closed a tree edge, on the assumption that the peer selects another parent. In a small feed there
is none, so the peer redialed and evicted the next one.

**Fix.** The edges of a feed in which a device has at most 16 do not count towards that limit. Both ends of an edge pass the read check,
so strangers still share 64 connections. The total is bounded by the 1,024 addresses that a device tracks.

**Rejected.** Taking turns on 64 connections would cost handshakes for as long as the devices run, and delay every post.

**Test.** The case of this name, and `a_device_keeps_a_connection_for_each_of_many_small_feeds`.

**Cost.** One connection and its heartbeats for each such neighbor.
