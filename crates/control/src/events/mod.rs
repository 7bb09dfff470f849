//! A cluster's events and usage records, as a pure function of its relays' reports.
//!
//! The [`ledger`] folds [`reports`] into [events](event), so whoever has the same reports arrives at the same events
//! with the same ids.

mod account;
pub mod event;
pub mod finished;
mod format;
mod hearing;
pub mod ledger;
pub mod minute;
mod news;
pub mod noted;
mod open_minute;
mod past;
pub mod reports;
mod run;
pub mod setting;
mod spans;
mod stay;
mod timeline;
mod troubles;
pub mod upgrade;
