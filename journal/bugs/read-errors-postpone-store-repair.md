# Read errors postpone a store's repair (open)

Found by the simulator: in seed 13106937 at e47660e, the check of the graphs gets `StoreError::Damaged`. A device has a zeroed
signature, and its reads fail for 9 s. The repair is still pending 0.75 s after healing. The device is revoked, so convergence does
not wait for its feed. With a check that waited, the repair ended 14 s later, and the seed passed.

The store has no clock. After a failed scan, `Repair::record_failure` skips up to 16,384 calls of `poll_job`, and no timer of a
device makes those calls for a pending repair. So the delay depends on the device's other activity.

A fix would let the device end the backoff every `READ_RETRY_INTERVAL`. None was attempted.

`read_errors_postpone_store_repair` in `crates/tangle-device/tests/device/damage.rs` is the expected failure. After ten minutes of
read errors, its connected, idle device had not repaired the feed 5,000 s later.
