//! Saved is saved: the saver, the recorders and the operator together, through every mishap.

mod reading;
mod repair;
mod saving;
mod studio;
