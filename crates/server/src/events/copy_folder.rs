//! One relay's copy of the events and of the ledger. Every method blocks.
//!
//! A file that is named for an event's id has that event and the next ones. `ledger` has a snapshot of the ledger
//! and then the reports that follow it. Both have one JSON value a line, after its checksum. A value that is
//! packed is in base 64.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use base64::prelude::{BASE64_STANDARD, Engine};
use panorelay_store::Revision;
use serde::{Deserialize, Serialize};

use super::log::Class;
use super::packing::is_packed;
use crate::data;
use panorelay_control::events::event::Event;

const LEDGER: &str = "ledger";
const POSITION: &str = "position";
/// A file of events takes no more once it is this large.
const FILE_BYTES: usize = 1 << 20;
const CHECKSUM_DIGITS: usize = 16;

/// How the catalog stood when it was last copied.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Position {
    pub epoch: Option<u64>,
    /// That of the keeper's lease, which goes back only with the catalog.
    pub lease: Revision,
    /// The ids that the log's span, the copies and the webhook had reached.
    pub removed: String,
    #[serde(default)]
    pub moved: String,
    #[serde(default)]
    pub thinned: String,
    pub lost: String,
    pub published: String,
    pub delivered: Option<String>,
    /// The name of the cluster's folder of events in the archive.
    #[serde(default)]
    pub name: Option<String>,
}

#[derive(Clone)]
pub struct CopyFolder {
    path: PathBuf,
    pub position: Position,
    /// The id of its last event.
    pub last: String,
    /// The file that takes the next events, and its size. No process adds to another's, whose end may be torn.
    open: Option<(PathBuf, usize)>,
}

impl CopyFolder {
    /// Makes it if need be.
    pub fn open(path: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&path)?;
        path.parent().map(sync).transpose()?;
        let line = read_lines(&path.join(POSITION))?.pop().flatten();
        let position = line.and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_default();
        let mut folder = Self { path, position, last: String::new(), open: None };
        folder.last = folder.find_last()?;
        Ok(folder)
    }

    fn find_last(&self) -> io::Result<String> {
        for name in self.files()?.iter().rev() {
            if let Some(event) = self.events(name)?.pop() {
                return Ok(event.id);
            }
        }
        Ok(String::new())
    }

    /// Whether anything has been copied to it.
    pub fn is_used(&self) -> bool {
        self.position != Position::default() || !self.last.is_empty()
    }

    /// The names of the files of events, in order.
    pub fn files(&self) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(&self.path)?.collect::<io::Result<Vec<_>>>()?;
        let names = entries.iter().filter_map(|it| it.file_name().into_string().ok());
        let mut names = Vec::from_iter(names.filter(|name| name.parse::<u64>().is_ok()));
        names.sort_unstable();
        Ok(names)
    }

    /// The intact events of one of those.
    pub fn events(&self, name: &str) -> io::Result<Vec<Event>> {
        let lines = read_lines(&self.path.join(name))?.into_iter().flatten();
        Ok(lines.filter_map(|it| serde_json::from_slice(&it).ok()).collect())
    }

    /// The ledger's snapshot and the reports after it, up to the first that is damaged.
    pub fn ledger(&self) -> io::Result<Vec<Vec<u8>>> {
        Ok(read_lines(&self.path.join(LEDGER))?.into_iter().map_while(|line| line).collect())
    }

    /// Adds events that follow its last.
    pub fn add_events(&mut self, events: &[Event]) -> io::Result<()> {
        let Some((first, last)) = events.first().zip(events.last()) else { return Ok(()) };
        let text = event_lines(events)?;
        self.open = Some(match self.open.take().filter(|it| it.1 < FILE_BYTES) {
            Some((file, bytes)) => append(&file, &text).map(|()| (file, bytes + text.len()))?,
            None => {
                let file = self.path.join(&first.id);
                data::replace(&file, &text).map(|()| (file, text.len()))?
            }
        });
        self.last.clone_from(&last.id);
        Ok(())
    }

    /// Removes the events that follow this id.
    pub fn drop_after(&mut self, id: &str) -> io::Result<()> {
        if *self.last <= *id {
            return Ok(());
        }
        for name in self.files()?.iter().rev() {
            let file = self.path.join(name);
            if **name <= *id {
                let kept = self.events(name)?;
                data::replace(&file, &event_lines(kept.iter().filter(|it| *it.id <= *id))?)?;
                break;
            }
            fs::remove_file(file)?;
        }
        (self.last, self.open) = (self.find_last()?, None);
        sync(&self.path)
    }

    /// Begins the ledger anew with a snapshot, or else adds to it.
    pub fn add_to_ledger(&self, values: &[Vec<u8>], has_snapshot: bool) -> io::Result<()> {
        let file = self.path.join(LEDGER);
        match (has_snapshot, values.is_empty()) {
            (true, _) => data::replace(&file, &lines(values)),
            (false, false) => append(&file, &lines(values)),
            (false, true) => Ok(()),
        }
    }

    /// Notes how the catalog stands, and removes the files whose events have all expired or moved to the archive.
    /// It also drops the minutes that the catalog has dropped.
    pub fn set_position(&mut self, mut position: Position) -> io::Result<()> {
        // A catalog that is being given back its events may not know yet what the archive has.
        position.moved = position.moved.max(self.position.moved.clone());
        if position == self.position {
            return Ok(());
        }
        data::replace(&self.path.join(POSITION), &lines(&[serde_json::to_vec(&position)?]))?;
        let before = std::mem::replace(&mut self.position, position);
        let Position { removed, moved, thinned, .. } = &self.position;
        if (removed, moved, thinned) == (&before.removed, &before.moved, &before.thinned) {
            return Ok(());
        }
        let names = self.files()?;
        for (name, end) in names.iter().zip(names.iter().skip(1).chain([&self.last])) {
            let file = self.path.join(name);
            if end <= removed.max(moved) {
                self.open.take_if(|open| open.0 == file);
                fs::remove_file(file)?;
            } else if *end > before.thinned && end <= thinned && *end != self.last {
                let events = self.events(name)?;
                let kept = events.iter().filter(|it| Class::of(it) != Class::Minute);
                data::replace(&file, &event_lines(kept)?)?;
            }
        }
        Ok(())
    }

    /// Removes all that it has, the newest first, so that a crash leaves an older copy.
    pub fn clear(&mut self) -> io::Result<()> {
        let names = self.files()?.into_iter().rev();
        for name in [LEDGER.into()].into_iter().chain(names).chain([POSITION.into()]) {
            match fs::remove_file(self.path.join(name)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                other => other?,
            }
        }
        (self.position, self.last, self.open) = Default::default();
        sync(&self.path)
    }
}

fn checksum(value: &str) -> String {
    blake3::hash(value.as_bytes()).to_hex()[..CHECKSUM_DIGITS].into()
}

/// JSON has no line breaks. A value that does is damaged, and stays so.
fn lines(values: &[Vec<u8>]) -> String {
    let line = |value: &Vec<u8>| {
        let value = match is_packed(value) {
            true => BASE64_STANDARD.encode(value),
            false => String::from_utf8_lossy(value).replace('\n', "\0"),
        };
        format!("{} {value}\n", checksum(&value))
    };
    values.iter().map(line).collect()
}

fn event_lines<'a>(events: impl IntoIterator<Item = &'a Event>) -> io::Result<String> {
    Ok(lines(&events.into_iter().map(serde_json::to_vec).collect::<Result<Vec<_>, _>>()?))
}

/// A file's values, with None for each that is damaged. A file that is absent has none.
fn read_lines(file: &Path) -> io::Result<Vec<Option<Vec<u8>>>> {
    let bytes = match fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        other => other?,
    };
    let value = |line: &str| {
        let value = line.split_once(' ').filter(|(sum, value)| *sum == checksum(value));
        if value.is_none() {
            tracing::warn!(file = %file.display(), "a line of this copy of the events is damaged");
        }
        let packed = |text| BASE64_STANDARD.decode(text).ok().filter(|it| is_packed(it));
        value.map(|(_, text)| packed(text).unwrap_or_else(|| text.into()))
    };
    Ok(String::from_utf8_lossy(&bytes).lines().map(value).collect())
}

fn append(file: &Path, text: &str) -> io::Result<()> {
    let mut file = File::options().append(true).open(file)?;
    file.write_all(text.as_bytes())?;
    file.sync_data()
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}
