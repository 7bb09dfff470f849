//! The embedded store: one redb file.

use std::path::PathBuf;

use panorelay_store::{Applied, Entry, Op, Revision, Table, Term, evaluate};
use redb::{ReadableTable, StorageError, TableDefinition};

/// Each key's revision and value.
const ENTRIES: TableDefinition<&str, (u64, &[u8])> = TableDefinition::new("entries");
/// The store's revision, in its only row.
const REVISION: TableDefinition<(), u64> = TableDefinition::new("revision");
/// redb would take up to 1 GiB, beside the kernel's own cache of the file.
const CACHE_BYTES: usize = 32 << 20;

pub(super) struct Database {
    path: PathBuf,
    /// None after an error, since redb then refuses all work until its file is opened again.
    open: Option<redb::Database>,
    /// A random number that is drawn whenever the file is opened.
    term: Term,
}

impl Database {
    pub fn open(path: PathBuf) -> Result<Self, redb::Error> {
        let mut database = Self { path, open: None, term: Term::default() };
        database.commit([])?;
        Ok(database)
    }

    /// Runs the transactions in order, and syncs the disk once for all of them.
    pub fn commit<'a>(
        &mut self,
        transactions: impl IntoIterator<Item = &'a [Op]>,
    ) -> Result<Vec<Applied>, redb::Error> {
        let database = match self.open.take() {
            Some(database) => database,
            None => {
                self.term = Term(fastrand::u64(..));
                redb::Builder::new().set_cache_size(CACHE_BYTES).create(&self.path)?
            }
        };
        let write = database.begin_write()?;
        let mut counter = write.open_table(REVISION)?;
        let mut entries = Entries(write.open_table(ENTRIES)?);
        let before = Revision(counter.get(())?.map_or(0, |row| row.value()));
        let (mut revision, mut results) = (before, Vec::new());
        for ops in transactions {
            let applied = evaluate(&mut entries, self.term, revision, ops)?;
            revision = applied.revision;
            results.push(applied);
        }
        counter.insert((), revision.0)?;
        drop((counter, entries));
        match revision == before {
            true => write.abort()?,
            false => write.commit()?,
        }
        self.open = Some(database);
        Ok(results)
    }
}

struct Entries<'a>(redb::Table<'a, &'static str, (u64, &'static [u8])>);

fn entry(key: &str, (revision, value): (u64, &[u8])) -> Entry {
    Entry { key: key.into(), value: value.into(), revision: Revision(revision) }
}

impl Table for Entries<'_> {
    type Error = StorageError;

    fn get(&self, key: &str) -> Result<Option<Entry>, StorageError> {
        Ok(self.0.get(key)?.map(|row| entry(key, row.value())))
    }

    fn scan(
        &self,
        start: &str,
    ) -> Result<impl Iterator<Item = Result<Entry, StorageError>>, StorageError> {
        let rows = self.0.range(start..)?;
        Ok(rows.map(|row| row.map(|(key, value)| entry(key.value(), value.value()))))
    }

    fn put(&mut self, entry: Entry) -> Result<(), StorageError> {
        self.0.insert(entry.key.as_str(), (entry.revision.0, entry.value.as_slice())).map(drop)
    }

    fn delete(&mut self, key: &str) -> Result<bool, StorageError> {
        Ok(self.0.remove(key)?.is_some())
    }
}
