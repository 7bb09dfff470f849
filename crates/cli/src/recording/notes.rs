//! The notes that go with a recording when it is fetched, verified or deleted.

use std::collections::BTreeSet;

use anyhow::ensure;
use panorelay_node::recording::Record;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::Extent;
use panorelay_reader::{Collection, Finding, Listing, Notebook, Request, Task};

use super::read::{self, Reading};
use super::target::{Source, Target};
use crate::output::{answer, complain};

/// How often notes are sought that are being changed meanwhile.
const PASSES: usize = 3;

/// Gives `keep` the version that stands of each note on the takes that have been read. Returns how many of those
/// have only one good copy.
pub fn read(
    target: &Target,
    reading: &Reading,
    task: Task,
    mut keep: impl FnMut(Record) -> anyhow::Result<()>,
) -> anyhow::Result<usize> {
    if target.call.is_notebook() {
        return Ok(0);
    }
    let takes = BTreeSet::from_iter(reading.accounts.iter().map(|it| it.manifest.take.id));
    let take = takes.first().copied().filter(|_| takes.len() == 1);
    let request = Request { take, ..target.source.request(Some(target.call.notebook()), task) };
    let (mut notes, mut records) = (Collection::new(takes.clone()), Vec::new());
    let (mut single, mut doubt, mut is_damaged) = (0, None, false);
    for _ in 0..PASSES {
        for finding in target.source.start(request.clone())? {
            match finding? {
                Finding::Listed(listing) => {
                    doubt = read::hidden_takes(&listing);
                    is_damaged = listing.damaged.iter().any(|it| takes.contains(&it.take));
                    notes.begin_pass(&listing, &reading.listing);
                }
                Finding::Take(manifest) => records = vec![Record::Manifest(Box::new(manifest))],
                Finding::Frame { frame, .. } => records.push(Record::Frame(frame)),
                Finding::Read(account)
                    if account.is_whole() && notes.add(&account.manifest.key()) =>
                {
                    records.drain(..).try_for_each(&mut keep)?;
                    single += usize::from(!account.single.is_empty());
                }
                Finding::Read(_) | Finding::Deleted { .. } => {}
            }
        }
        if notes.lacking() == 0 {
            break;
        }
    }
    let (count, lacking) = (notes.count(), notes.lacking());
    if count > 0 {
        answer!("{}: {count} note{}", target.call, if count == 1 { "" } else { "s" });
    }
    ensure!(lacking == 0, "{lacking} of them are out of reach, or have just been changed");
    if let Some(doubt) = doubt {
        // Naming takes is the way round a doubt about a whole call, but not round the loss of one of their notes.
        ensure!(!is_damaged && !target.take.is_empty(), doubt);
        complain!("WARNING: notes may be missing, since {doubt}");
    }
    Ok(single)
}

/// A call's notes, by the relays and their archive or by an archive alone.
fn list(source: &Source, call: &CallName) -> anyhow::Result<Notebook> {
    Notebook::list(call, |call| {
        for finding in source.start(source.request(Some(call.clone()), Task::List))? {
            if let Finding::Listed(listing) = finding? {
                return Ok(listing);
            }
        }
        Ok(Listing::default())
    })
}

/// Erases the notes on the call's deleted takes. Those of a number that another camera's take still has stay.
pub fn delete(target: &Target) -> anyhow::Result<()> {
    if target.call.is_notebook() {
        return Ok(());
    }
    let Notebook { unerased: named, doubt, .. } = list(&target.source, &target.call)?;
    let takes = BTreeSet::from_iter(named.iter().map(|it| it.take));
    if !named.is_empty() {
        let all = target.source.request(Some(target.call.notebook()), Task::Delete);
        let request = Request { named, extent: Some(Extent::Visit), ..all };
        target.source.start(request)?.try_for_each(|finding| finding.map(drop))?;
    }
    takes.iter().for_each(|take| answer!("Deleted the notes on take {}", take.0));
    ensure!(doubt.is_none(), doubt.unwrap_or_default());
    Ok(())
}
