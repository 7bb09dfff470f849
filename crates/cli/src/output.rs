//! Lines for people, from commands whose work must not depend on a terminal.

/// As `println!`, which panics if the terminal has closed. This leaves the line out.
macro_rules! say {
    ($($line:tt)*) => {{
        use std::io::Write;
        _ = writeln!(std::io::stdout(), $($line)*);
    }};
}

/// The same for `eprintln!`.
macro_rules! complain {
    ($($line:tt)*) => {{
        use std::io::Write;
        _ = writeln!(std::io::stderr(), $($line)*);
    }};
}

pub(crate) use {complain, say};
