//! Erasing the visits whose time is up.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use panorelay_node::keys::claimed_call;
use panorelay_node::recording::operate;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::Extent;
use panorelay_proto::unit::TakeId;
use panorelay_reader::{Finding, Listing, Request, TakeName, Task, Visit};

use super::Recordings;

impl Recordings {
    /// Erases the visits that ended longer ago than they are to be kept, and tells `on_deleted` of each take.
    /// It fails afterwards if any that is so old may be left. Visits of which nothing says whose they are count
    /// as this cluster's only `with_unclaimed`.
    pub fn expire(
        &self,
        with_unclaimed: bool,
        keep: impl Fn(&Visit) -> Option<Duration>,
        mut on_deleted: impl FnMut(&Visit, TakeId),
    ) -> io::Result<()> {
        let (mut problems, mut doubt, mut foreign, mut unclaimed) =
            (Vec::new(), None, BTreeMap::new(), 0);
        let pages =
            |call| self.pages(Request { needs_date: true, ..self.request(call, Task::List) });
        // A token for one call lists only that, and its notebook has a name of its own.
        let notebook = claimed_call(&self.token).map(|call| call.notebook());
        let last = notebook.iter().map(|it| pages(Some(it)));
        for listing in
            pages(None)?.chain(last.collect::<io::Result<Vec<_>>>()?.into_iter().flatten())
        {
            let mut listing = listing?;
            doubt = doubt.or(take_doubt(&mut listing));
            for of_call in self.visits(&listing).chunk_by(|one, other| one.call == other.call) {
                // A notebook is listed after its call. Its notes go with their takes, or else by their own age.
                let mut recorded = BTreeSet::new();
                if of_call[0].call.is_notebook() && of_call.iter().any(|it| !it.parts.is_empty()) {
                    match self.tidy_notes(&of_call[0].call.without_notebook()) {
                        Ok(book) => recorded.extend(book.takes.into_keys()),
                        Err(error) => {
                            problems.push(format!("{}: {error}", of_call[0].call));
                            continue;
                        }
                    }
                }
                let keep = |visit: &Visit| {
                    keep(visit).filter(|_| visit.names().all(|it| !recorded.contains(&it.take)))
                };
                let is_old = |visit: &Visit| keep(visit).is_some_and(|keep| visit.quiet() > keep);
                let Some(old) = of_call.iter().find(|it| is_old(it)) else {
                    continue;
                };
                let (mut visits, why) = self.with_input(&old.call)?;
                let of_old = visits.iter().filter(|it| is_old(it)).find_map(|it| it.doubt.clone());
                doubt = doubt.or(why).or(of_old);
                for visit in visits.iter_mut().filter(|it| it.is_foreign && is_old(it)) {
                    match visit.maker {
                        None if with_unclaimed => visit.is_foreign = false,
                        None => unclaimed += 1,
                        Some(maker) => *foreign.entry(maker).or_insert(0) += 1,
                    }
                }
                let delete = |expiring, on_deleted: &mut dyn FnMut(TakeName)| {
                    self.delete_expired(&old.call, expiring, on_deleted)
                };
                problems.extend(expire(&visits, keep, delete, &mut on_deleted));
            }
        }
        problems.extend(foreign.iter().map(|(id, count)| {
            format!(
                "{count} old recordings in the archive are kept, since another cluster has made them: \
                 if this one has replaced it, add {id} to its ids with `panorelay catalog restore --id`"
            )
        }));
        problems.extend((unclaimed > 0).then(|| {
            format!(
                "{unclaimed} old recordings in the archive are kept, since an earlier release did not note \
                 whose they are: if no other cluster uses the archive, run `recording expire --unclaimed`"
            )
        }));
        problems.extend(doubt.map(|why| format!("old recordings may be left: {why}")));
        if problems.is_empty() { Ok(()) } else { Err(io::Error::other(problems.join("; "))) }
    }

    /// Erases takes of one call. It lists the call only once, since that costs as much as the call has takes.
    fn delete_expired(
        &self,
        call: &CallName,
        expiring: BTreeMap<TakeName, Extent>,
        on_deleted: &mut dyn FnMut(TakeName),
    ) -> io::Result<()> {
        let request = Request { expiring, ..self.request(Some(call), Task::Delete) };
        for finding in operate(request, self.trust.clone())? {
            if let Finding::Deleted { key, .. } = finding? {
                on_deleted(TakeName::of(&key));
            }
        }
        Ok(())
    }

    /// One call's visits as they stand now, with what ingests have of them, and why old ones may not show.
    fn with_input(&self, call: &CallName) -> io::Result<(Vec<Visit>, Option<String>)> {
        let request = Request { needs_date: true, ..self.request(Some(call), Task::List) };
        let mut listing = self.first_page(request)?;
        let (doubt, mut visits) = (take_doubt(&mut listing), self.visits(&listing));
        listing.expect_input(&mut visits);
        Ok((visits, doubt))
    }
}

/// Says why a listing may not show all that is old, and clears a doubt that need not keep what it does show.
fn take_doubt(listing: &mut Listing) -> Option<String> {
    let lacks_date = listing.date_ms.is_none() && listing.kept().next().is_some();
    let no_date = lacks_date.then(|| "no second machine has confirmed the date".into());
    let doubt = listing.doubt(None).or(no_date);
    // No take is retired to an archive that is one relay's alone.
    listing.has_other_archives = false;
    doubt
}

/// Erases each take of those of one call's visits that have expired. Returns why any that is so old is left.
pub(super) fn expire(
    visits: &[Visit],
    keep: impl Fn(&Visit) -> Option<Duration>,
    delete: impl FnOnce(BTreeMap<TakeName, Extent>, &mut dyn FnMut(TakeName)) -> io::Result<()>,
    mut on_deleted: impl FnMut(&Visit, TakeId),
) -> Vec<String> {
    let (mut problems, mut expiring, mut visit_of) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
    for (visit, keep) in visits.iter().filter_map(|it| Some((it, keep(it)?))) {
        let (call, is_old) = (&visit.call, visit.quiet() > keep);
        let stuck = visit.parts.iter().filter(|it| it.age.is_stuck && is_old);
        problems.extend(stuck.map(|it| it.name.take.0).map(|take| {
            format!(
                "the visit of {call} take {take} is kept, since nothing says when that take ended: \
                 if its camera is gone, erase it with `recording delete {call} --take {take}`"
            )
        }));
        for (name, extent) in visit.expiry(keep) {
            expiring.insert(name, extent);
            visit_of.insert(name, visit);
        }
    }
    if !expiring.is_empty() {
        let mut tell =
            |name| visit_of.get(&name).into_iter().for_each(|it| on_deleted(it, name.take));
        let failure = delete(expiring, &mut tell).err();
        problems.extend(failure.map(|error| format!("{}: {error}", visits[0].call)));
    }
    problems
}
