//! The order in which the takes of a fetched file are imported.
//!
//! A call places each upload after the one before, and `fetch --take` writes takes in the order in which they are named.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::Path;

use panorelay_node::recording::{Record, read_fetched};

type Records = Box<dyn Iterator<Item = io::Result<Record>>>;

/// The records of a file, with the takes of each call in the order of their ranks, and notes last. A pipe or a damaged
/// file is read as it is.
pub fn records_by_rank(path: &Path) -> io::Result<Records> {
    let file = File::open(path)?;
    let Some(sections) = file.metadata()?.is_file().then(|| sections(path).ok()).flatten() else {
        return Ok(Box::new(read_fetched(BufReader::new(file))));
    };
    let open = move |bytes: Range<u64>| -> io::Result<Records> {
        let mut file = file.try_clone()?;
        file.seek(SeekFrom::Start(bytes.start))?;
        Ok(Box::new(read_fetched(BufReader::new(file.take(bytes.end - bytes.start)))))
    };
    let read = move |bytes| open(bytes).unwrap_or_else(|it| Box::new(std::iter::once(Err(it))));
    Ok(Box::new(sections.into_iter().flat_map(read)))
}

/// Where each take is in the file, in that order.
fn sections(path: &Path) -> io::Result<Vec<Range<u64>>> {
    let (mut input, mut takes) = (BufReader::new(File::open(path)?), Vec::new());
    loop {
        let start = input.stream_position()?;
        let Some(record) = read_fetched(&mut input).next().transpose()? else { break };
        if let Record::Manifest(it) = record {
            let order = (!it.call.is_notebook()).then(|| (it.call.clone(), it.order()));
            takes.push((order, start..start));
        }
        takes.last_mut().ok_or(io::ErrorKind::InvalidData)?.1.end = input.stream_position()?;
    }
    takes.sort_by_key(|(order, _)| (order.is_none(), order.clone()));
    Ok(takes.into_iter().map(|it| it.1).collect())
}
