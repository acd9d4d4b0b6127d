//! Asks a gateway whether another one would do better, before the device leaves it for lack of progress.

use tangle_sync::{ConnectionId, ControlMessage, Features, Io, send_control_message};

/// After this many answers to stay, which take about four minutes, the device tries another gateway anyway.
const MAX_STAY_COUNT: u32 = 8;

/// The state of one session, until the device no longer waits.
#[derive(Clone, Copy, Default)]
pub struct StallAdvice {
    pub stay_count: u32,
    is_requested: bool,
}

impl StallAdvice {
    /// Runs at a timeout, and returns whether the device waits for another. `features` are those of the `Welcome`.
    pub fn request_advice(&mut self, io: &mut dyn Io, connection: ConnectionId, features: Features) -> bool {
        if self.is_requested || self.stay_count >= MAX_STAY_COUNT || !features.contains(Features::STALL_ADVICE) {
            return false;
        }
        self.is_requested = true;
        send_control_message(io, connection, &ControlMessage::Stalled);
        true
    }

    /// Returns whether the device looks for another gateway now.
    pub fn handle_advice(&mut self, should_stay: bool) -> bool {
        let was_requested = std::mem::take(&mut self.is_requested);
        self.stay_count += u32::from(was_requested && should_stay);
        was_requested && !should_stay
    }
}
