# An empty tangle kept its channel to a former substitute

- **Found by:** The simulator, in seed 31003323 at d9c3842a.
- **Symptom:** A drain waited up to 30 s for one idle channel.
- **Cause:** Only stored tangles are indexed by their homes, so the return of a home did not make another one close an empty tangle's channel to a substitute.
- **Fix:** Such a tangle is reconciled every 2 s.
- **Test:** `the_channel_of_an_empty_tangle_to_a_substitute_ends_once_its_homes_return` in `crates/tangle-relay/tests/fleet/repair.rs`.
