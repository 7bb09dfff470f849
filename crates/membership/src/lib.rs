//! Who belongs to a cluster, by a file of [`members`] or by [`etcd`], and the [`keys`] that prove it.

pub mod etcd;
mod key_file;
pub mod keys;
pub mod members;
pub mod typed_file;
