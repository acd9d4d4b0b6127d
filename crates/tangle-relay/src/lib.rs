//! Placement, the home and gateway roles, and repair.
