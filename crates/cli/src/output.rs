//! Printing that never panics, as `println!` does once its output is closed.

use std::fmt::Arguments;
use std::io::{self, ErrorKind, Write};
use std::sync::OnceLock;

static LOST_ANSWER: OnceLock<io::Error> = OnceLock::new();

/// Prints a line for people, from a command whose work must not depend on a terminal. It may be left out.
macro_rules! say {
    ($($line:tt)*) => {{
        use std::io::Write;
        _ = writeln!(std::io::stdout(), $($line)*);
    }};
}

/// The same on standard error.
macro_rules! complain {
    ($($line:tt)*) => {{
        use std::io::Write;
        _ = writeln!(std::io::stderr(), $($line)*);
    }};
}

/// Prints a line of a command's result. If that fails, so does the command, unless its reader has gone.
macro_rules! answer {
    ($($line:tt)*) => {
        $crate::output::write_answer(format_args!($($line)*))
    };
}

pub(crate) use {answer, complain, say};

pub fn write_answer(line: Arguments<'_>) {
    if let Err(error) = writeln!(io::stdout(), "{line}")
        && error.kind() != ErrorKind::BrokenPipe
    {
        LOST_ANSWER.get_or_init(|| error);
    }
}

/// Fails if a line of the result could not be written, as on a full disk.
pub fn ensure_answered() -> anyhow::Result<()> {
    match LOST_ANSWER.get() {
        Some(error) => anyhow::bail!("cannot write the output: {error}"),
        None => Ok(()),
    }
}
