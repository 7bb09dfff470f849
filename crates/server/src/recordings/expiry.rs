//! Erasing the visits whose time is up.

use std::io;
use std::time::Duration;

use panorelay_proto::call::CallName;
use panorelay_proto::recording::Extent;
use panorelay_proto::unit::TakeId;
use panorelay_reader::{Request, TakeName, Task, Visit};

use super::Recordings;

impl Recordings {
    /// Erases the visits that ended longer ago than they are to be kept, and tells `on_deleted` of each take.
    /// Before any of a call goes, `note_camera` is shown all of that call. It fails afterwards if any that is so
    /// old may be left.
    pub fn expire(
        &self,
        keep: impl Fn(&Visit) -> Option<Duration>,
        note_camera: impl Fn(&mut [Visit]) -> io::Result<()>,
        mut on_deleted: impl FnMut(&Visit, TakeId),
    ) -> io::Result<()> {
        let (mut problems, mut doubt, mut foreign) = (Vec::new(), None, 0);
        let is_old = |visit: &Visit| keep(visit).is_some_and(|keep| visit.quiet() > keep);
        for listing in self.pages(Request { needs_date: true, ..self.request(None, Task::List) })? {
            let mut listing = listing?;
            let lacks_date = listing.date_ms.is_none() && listing.kept().next().is_some();
            let no_date = || lacks_date.then(|| "no second machine has confirmed the date".into());
            doubt = doubt.or(listing.doubt(None)).or_else(no_date);
            // No take is retired to an archive that is one relay's alone.
            listing.has_other_archives = false;
            for of_call in self.visits(&listing).chunk_by_mut(|one, other| one.call == other.call) {
                if of_call.last().is_some_and(is_old) {
                    note_camera(of_call)?;
                }
                foreign += of_call.iter().filter(|it| it.is_foreign && is_old(it)).count();
                let delete = |call: &CallName, deletion| self.delete_take(call, deletion);
                for visit in of_call.iter() {
                    let left = keep(visit).map(|keep| expire(visit, keep, delete, &mut on_deleted));
                    problems.extend(left.into_iter().flatten());
                }
            }
        }
        problems.extend((foreign > 0).then(|| {
            format!(
                "{foreign} old recordings in the archive are kept, since another cluster has made them: \
                 if that is gone, erase them with `recording delete`"
            )
        }));
        problems.extend(doubt.map(|why| format!("old recordings may be left: {why}")));
        if problems.is_empty() { Ok(()) } else { Err(io::Error::other(problems.join("; "))) }
    }
}

/// Erases each take of a visit, if that has expired. Returns why any that is so old is left.
pub(super) fn expire(
    visit: &Visit,
    keep: Duration,
    delete: impl Fn(&CallName, (TakeName, Extent)) -> io::Result<()>,
    mut on_deleted: impl FnMut(&Visit, TakeId),
) -> Vec<String> {
    let call = &visit.call;
    let stuck = visit.parts.iter().filter(|it| it.age.is_stuck && visit.quiet() > keep);
    let mut problems = Vec::from_iter(stuck.map(|it| it.name.take.0).map(|take| {
        format!(
            "the visit of {call} take {take} is kept, since nothing says when that take ended: \
             if its camera is gone, erase it with `recording delete {call} --take {take}`"
        )
    }));
    for deletion @ (TakeName { take, .. }, _) in visit.expiry(keep) {
        match delete(call, deletion) {
            Ok(()) => on_deleted(visit, take),
            Err(error) => problems.push(format!("{call} take {}: {error}", take.0)),
        }
    }
    problems
}
