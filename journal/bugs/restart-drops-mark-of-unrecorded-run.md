# A restart dropped the mark of an unrecorded run

- **Found by:** An existing test, once a further message had changed its timing.
- **Symptom:** A relay without a writable run file saved a post on another volume with an absent relay, and returned. `remove-relay` then did not wait for the absent one.
- **Cause:** The relay cleared its mark once it was included and reached the leader. Its own, outdated view included it, so that could happen before the leader had logged the mark.
- **Fix:** It keeps the mark while a peer has later views.
- **Test:** `a_read_only_or_missing_run_file_hides_no_run_on_another_volume` in `crates/tangle-relay/tests/fleet/lost_stores.rs`.
