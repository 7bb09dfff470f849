//! Listing and reading with no relay and no catalog.

use panorelay_proto::recording::{ArchiveReport, Key, RecordedFrame};
use panorelay_proto::unit::Frame;
use panorelay_recorder::ArchivedTakes;

use crate::chains::Chains;
use crate::listing::Listing;
use crate::request::{Finding, Request, Task};

/// Lists or reads a page of the archive's takes, and returns its listing. `read` gets one frame from
/// the archive. It stops at the first error of `emit`. Deleting is left to the caller.
pub fn read_archive_alone<E>(
    ArchivedTakes { manifests, damaged, next }: ArchivedTakes,
    request: &Request,
    mut read: impl FnMut(&Key, Frame) -> Option<RecordedFrame>,
    mut emit: impl FnMut(Finding) -> Result<(), E>,
) -> Result<Listing, E> {
    let mut listing = Listing { next: next.map(|key| key.call), ..Listing::default() };
    listing.add_from_archive(manifests, ArchiveReport { damaged, ..ArchiveReport::default() });
    listing.narrow(request);
    if request.task == Task::Delete {
        listing.adopt_damaged();
    }
    emit(Finding::Listed(listing.clone()))?;
    if listing.first_unlisted(request).is_some() {
        return Ok(Listing::default());
    }
    for copies in listing.kept().filter(|_| request.task.reads()) {
        emit(Finding::Take(copies.manifest.clone()))?;
        let (key, mut chains) = (copies.manifest.key(), Chains::default());
        for whole in copies.archived.iter().filter_map(|frame| read(&key, frame)) {
            emit(chains.follow(whole, &copies.manifest))?;
        }
        emit(Finding::Read(listing.account(copies, chains.present, &copies.archived)))?;
    }
    Ok(listing)
}
