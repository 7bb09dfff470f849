//! A fetched recording: one file, in which each take's manifest is followed by its frames in order.

use std::io::{self, BufRead, Write};

use super::record::{HEAD_BYTES, Head, Record, write_records};

/// Writes a fetched recording.
pub struct FetchedWriter<W> {
    out: W,
}

impl<W: Write> FetchedWriter<W> {
    /// A writer that has written nothing.
    pub fn new(out: W) -> Self {
        Self { out }
    }

    /// Appends a record.
    pub fn write(&mut self, record: &Record) -> io::Result<()> {
        write_records(&mut self.out, &[record.encode(0)])
    }
}

/// The records of a fetched recording. Any damage is an error, after which nothing more comes.
pub fn read_fetched(mut input: impl BufRead) -> impl Iterator<Item = io::Result<Record>> {
    let mut failed = false;
    std::iter::from_fn(move || {
        let record = if failed { None } else { next_record(&mut input).transpose() };
        failed = !matches!(record, Some(Ok(_)));
        record
    })
}

fn next_record(input: &mut impl BufRead) -> io::Result<Option<Record>> {
    if input.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let damaged =
        || io::Error::new(io::ErrorKind::InvalidData, "not a recording, or a damaged one");
    let cut = |error: io::Error| match error.kind() {
        io::ErrorKind::UnexpectedEof => damaged(),
        _ => error,
    };
    let mut head = [0; HEAD_BYTES];
    input.read_exact(&mut head).map_err(cut)?;
    let head = Head::decode(&head).ok_or_else(damaged)?;
    let mut body = vec![0; head.body_bytes as usize];
    input.read_exact(&mut body).map_err(cut)?;
    Record::decode(&head, body.into()).ok_or_else(damaged).map(Some)
}
