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

/// The take that an asker calls the present one, and the seconds from its start to its newest frame.
pub async fn moment(asker: &Asker, book: &Notebook, now_ms: u64) -> Answer<(TakeId, f64)> {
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
