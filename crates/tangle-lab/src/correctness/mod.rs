//! The tools that check the promises. They measure no speed, and use nothing of `bench`.

pub mod building;
pub mod chaos;
pub mod check;
pub mod power_loss;
pub mod recording;
pub mod reference;
pub mod replay;
pub mod simulate;
