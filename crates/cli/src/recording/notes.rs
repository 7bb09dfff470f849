//! The notes that go with a recording when it is fetched or deleted.

use std::collections::BTreeSet;

use anyhow::ensure;
use panorelay_node::recording::Record;
use panorelay_proto::recording::{Extent, Key};
use panorelay_reader::{Finding, Listing, Notebook, Request, Task};

use super::read::{self, Reading};
use super::target::Target;
use crate::output::answer;

/// Gives `keep` the version that stands of each note on the takes that have been read.
pub fn fetch(
    target: &Target,
    reading: &Reading,
    partial: bool,
    mut keep: impl FnMut(Record) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    if target.call.is_notebook() {
        return Ok(());
    }
    let takes = BTreeSet::from_iter(reading.accounts.iter().map(|it| it.manifest.take.id));
    let task = if partial { Task::FetchPartial } else { Task::Fetch };
    let take = takes.first().copied().filter(|_| takes.len() == 1);
    let request = Request { take, ..target.source.request(Some(target.call.notebook()), task) };
    let (mut wanted, mut records) = (BTreeSet::<Key>::new(), Vec::new());
    let (mut count, mut lacking) = (0, 0);
    for finding in target.source.start(request)? {
        match finding? {
            Finding::Listed(listing) => {
                let doubt =
                    read::hidden_takes(&listing).filter(|_| target.take.is_empty() && !partial);
                ensure!(doubt.is_none(), doubt.unwrap_or_default());
                let standing = Notebook::of(&listing, &Listing::default()).notes.into_values();
                wanted.extend(standing.map(|it| it.key).filter(|it| takes.contains(&it.take)));
            }
            Finding::Take(manifest) => records = vec![Record::Manifest(Box::new(manifest))],
            Finding::Frame { frame, .. } => records.push(Record::Frame(frame)),
            Finding::Read(account) if wanted.contains(&account.manifest.key()) => {
                if account.is_whole() {
                    records.drain(..).try_for_each(&mut keep)?;
                    count += 1;
                } else {
                    lacking += 1;
                }
            }
            Finding::Read(_) | Finding::Deleted { .. } => {}
        }
    }
    if count > 0 {
        answer!("{}: {count} note{}", target.call, if count == 1 { "" } else { "s" });
    }
    ensure!(lacking == 0, "{lacking} of them are out of reach, or have just been changed");
    Ok(())
}

/// Erases the notes on the call's deleted takes. Those of a number that another camera's take still has stay.
pub fn delete(target: &Target) -> anyhow::Result<()> {
    let list = |call| -> anyhow::Result<Listing> {
        let task = if target.source.archive.is_some() { Task::List } else { Task::ListCatalog };
        for finding in target.source.start(target.source.request(Some(call), task))? {
            if let Finding::Listed(listing) = finding? {
                return Ok(listing);
            }
        }
        Ok(Listing::default())
    };
    if target.call.is_notebook() {
        return Ok(());
    }
    let notebook = list(target.call.notebook())?;
    if notebook.kept().next().is_none() {
        return Ok(());
    }
    for take in Notebook::of(&notebook, &list(target.call.clone())?).unerased_takes {
        let all = target.source.request(Some(target.call.notebook()), Task::Delete);
        let request = Request { take: Some(take), extent: Some(Extent::Visit), ..all };
        target.source.start(request)?.try_for_each(|finding| finding.map(drop))?;
        answer!("Deleted the notes on take {}", take.0);
    }
    Ok(())
}
