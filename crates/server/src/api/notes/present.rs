//! Where a call's camera has come to. Only its homes know, since saving may lag by any time.

use std::collections::BTreeSet;
use std::io;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use panorelay_proto::call::CallName;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::note::Present;
use panorelay_proto::unit::TakeId;
use panorelay_reader::Notebook;

use super::asker::Asker;
use crate::api::answer::{Answer, conflict};
use crate::cluster::Cluster;
use crate::messages::directory;

/// So many silent relays can be all that have a camera's frames.
const HOMES: usize = 2;
/// A take may be live for so long before its frames say.
const START_SLACK_S: f64 = 1.0;

/// The take and the second of it that were an asker's present some seconds ago.
pub async fn moment(
    asker: &Asker,
    book: &Notebook,
    (now_ms, ago_s): (u64, f64),
) -> Answer<(TakeId, f64)> {
    let (take, at_s) = newest_frame(asker, book, now_ms).await?;
    let Some(seat) = &asker.rights.seat else { return Ok((take, at_s)) };
    let span = |&take: &TakeId| {
        let manifest = book.takes.get(&take).map(|it| &it.manifest);
        let began_ms = manifest.map_or(take.0, |it| it.captured_ms().start);
        let length_s = manifest.map_or(f64::MAX, |it| f64::from(it.settled) / it.take.fps);
        Span { take, began_s: (began_ms as f64 - now_ms as f64) / 1000.0, length_s }
    };
    let present = Span { length_s: at_s, ..span(&take) };
    let earlier = seat.shown().iter().filter(|&&it| it != take).map(span);
    Ok(go_back(&present, ago_s, &Vec::from_iter(earlier)))
}

/// A take, with its start in seconds from now.
struct Span {
    take: TakeId,
    began_s: f64,
    length_s: f64,
}

impl Span {
    /// Where it was some seconds ago, by the dates.
    fn at_s(&self, ago_s: f64) -> f64 {
        (-ago_s - self.began_s).min(self.length_s).max(0.0)
    }
}

/// The moment some seconds ago, which may be in an `earlier` take, of which the oldest is first.
fn go_back(present: &Span, ago_s: f64, earlier: &[Span]) -> (TakeId, f64) {
    let then = earlier.iter().rfind(|it| it.began_s <= -ago_s).or(earlier.first());
    // A take that has stood still has fewer seconds than have passed, and one with a wrong date may have more.
    let had_begun = present.began_s <= -ago_s || ago_s <= present.length_s + START_SLACK_S;
    match then.filter(|_| !had_begun) {
        Some(it) => (it.take, it.at_s(ago_s)),
        // Counting back is too early after a stall, and the date is if the camera's clock is ahead.
        None => (present.take, present.at_s(ago_s).max(present.length_s - ago_s)),
    }
}

/// The take that an asker calls the present one, and the seconds from its start to its newest frame.
async fn newest_frame(asker: &Asker, book: &Notebook, now_ms: u64) -> Answer<(TakeId, f64)> {
    let open = book.takes.values().filter(|it| !it.manifest.is_closed()).max_by_key(|it| it.rank);
    let holders = open.map(|it| it.manifest.holders.clone()).unwrap_or_default();
    let live = ask_homes(&asker.site.cluster, &asker.call, holders).await?;
    let take = match &asker.rights.seat {
        Some(seat) => {
            let later = live.as_ref().map(|it| it.take).filter(|&it| asker.reaches(book, it));
            later.or(Some(seat.take))
        }
        None => {
            let recorded = live.as_ref().filter(|it| it.is_being_recorded).map(|it| it.take);
            recorded.or(open.map(|it| it.manifest.take.id))
        }
    };
    let take = take.ok_or(conflict("nothing is being recorded: give take and at_s"))?;
    let sent_s = live.filter(|it| it.take == take).and_then(|it| it.at_s);
    let manifest = book.takes.get(&take).map(|it| &it.manifest);
    let saved_s = manifest.map(|it| f64::from(it.saved.end().saturating_sub(1)) / it.take.fps);
    let at_s = match manifest.filter(|it| it.is_ended_by_camera()) {
        Some(_) => saved_s,
        None => sent_s.into_iter().chain(saved_s).reduce(f64::max),
    };
    // A take's number is its date.
    Ok((take, at_s.unwrap_or(now_ms.saturating_sub(take.0) as f64 / 1000.0)))
}

/// The answer of the home that has the newest frame. It asks the relays by which the call is found, any `others`, and
/// the homes that these name. It fails if none has frames, and those that are silent may.
pub async fn ask_homes(
    cluster: &Cluster,
    call: &CallName,
    others: BTreeSet<RelayId>,
) -> io::Result<Option<Present>> {
    let (mut members, path) = ((cluster.members)(), &format!("/calls/{call}/present"));
    members.retain(|it| !it.has_drained);
    let mut wanted = &directory(call, &members) | &others;
    let ask = |member: Member| async move {
        (member.is_gone(), cluster.get::<Option<Present>>(&member, path).await)
    };
    let (mut answers, mut newest, mut silent) = (FuturesUnordered::new(), None::<Present>, 0);
    loop {
        answers.extend(members.extract_if(.., |it| wanted.contains(&it.id)).map(ask));
        match answers.next().await {
            Some((_, Ok(Some(present)))) if present.at_s.is_some() && present.is_live => {
                return Ok(Some(present));
            }
            Some((_, Ok(Some(present)))) => {
                wanted.extend(&present.homes);
                let is_newer = |it: &Present| (present.take, present.at_s) > (it.take, it.at_s);
                if present.at_s.is_some() && newest.as_ref().is_none_or(is_newer) {
                    newest = Some(present);
                }
            }
            Some((is_gone, Err(_))) => silent += usize::from(!is_gone),
            Some((_, Ok(None))) => {}
            None if newest.is_none() && silent >= HOMES => {
                let why = "the relays that have the camera are out of reach: give take and at_s";
                return Err(io::Error::other(why));
            }
            None => return Ok(newest),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_without_a_take_is_pinned_to_when_it_was_begun_even_in_an_earlier_visit() {
        let span = |take, began_s, length_s| Span { take: TakeId(take), began_s, length_s };
        let (present, earlier) =
            (span(3, -20.0, 20.0), [span(1, -400.0, 50.0), span(2, -100.0, 50.0)]);
        let moments =
            [0.0, 15.0, 30.0, 70.0, 390.0, 500.0].map(|it| go_back(&present, it, &earlier));
        let expected = [(3, 20.0), (3, 5.0), (2, 50.0), (2, 30.0), (1, 10.0), (1, 0.0)];
        assert_eq!(moments, expected.map(|(take, at_s)| (TakeId(take), at_s)));
        assert_eq!(go_back(&present, 30.0, &[]), (TakeId(3), 0.0));
    }

    #[test]
    fn a_note_on_a_take_that_has_stopped_goes_back_from_now_and_not_from_its_last_frame() {
        let stopped = Span { take: TakeId(1), began_s: -40.0, length_s: 20.0 };
        let moments = [0.0, 15.0, 22.0].map(|it| go_back(&stopped, it, &[]).1);
        assert_eq!(moments, [20.0, 20.0, 18.0]);
    }

    #[test]
    fn a_stall_sends_no_note_to_an_earlier_take() {
        let stalled = Span { take: TakeId(2), began_s: -18.0, length_s: 6.0 };
        let earlier = [Span { take: TakeId(1), began_s: -100.0, length_s: 50.0 }];
        assert_eq!(go_back(&stalled, 15.0, &earlier), (TakeId(2), 3.0));
    }
}
