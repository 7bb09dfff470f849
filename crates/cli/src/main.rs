//! The `panorelay` command.

fn main() {}
