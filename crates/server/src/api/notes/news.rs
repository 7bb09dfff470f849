//! Telling those who are in a call how a note stands, if its visit is live.

use std::time::Duration;

use panorelay_proto::call::CallName;
use panorelay_proto::note::NoteId;
use panorelay_proto::post::{Content, PostRefusal};
use panorelay_proto::unit::TakeId;
use panorelay_reader::Notebook;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::asker::{Asker, live_call};
use super::shown::{Found, Shown};
use crate::site::Site;

/// How often the call is told, until it has heard. It may be changing its homes or its take.
const TRIES: usize = 15;
const PAUSE: Duration = Duration::from_secs(1);

/// Tells the viewers of the newest take of its visit that a note has been saved.
pub fn announce(asker: &Asker, book: &Notebook, found: &Found) {
    let (site, call) = (asker.site.clone(), asker.call.clone());
    let (own, shown) = (found.version.key.take, Shown::public(book, found));
    let of_recording = book.takes.iter().filter(|(_, it)| Some(it.recording) == shown.recording);
    let recorded = of_recording.max_by_key(|(_, it)| it.rank).map(|(&take, _)| take);
    // A writer who is in the call may know of a take that the catalog has yet to.
    let writers = asker.rights.seat.as_ref().map(|it| it.take);
    let (version, made_ms, request) = (shown.version, shown.made_ms, fastrand::u64(..).to_string());
    tokio::spawn(async move {
        for _ in 0..TRIES {
            let take = match recorded {
                Some(take) => take,
                None => {
                    live_call(&site, &call).await.map_or(own, |it| it.newest_take(own, made_ms))
                }
            };
            let id = shown.id.clone();
            let news = Content::Note { id, version, take, made_ms, note: json!(shown) };
            if tell(&site, &call, &request, news).await && writers.is_none_or(|it| it == take) {
                break;
            }
            sleep(PAUSE).await;
        }
    });
}

/// Tells them of a deletion, once however often that is repeated.
pub fn announce_deletion(asker: &Asker, id: NoteId, take: TakeId) {
    let (site, call, id) = (asker.site.clone(), asker.call.clone(), id.to_string());
    let (version, made_ms) = (u64::MAX, u64::MAX);
    let news = Content::Note { id: id.clone(), version, take, made_ms, note: Value::Null };
    tokio::spawn(async move {
        for _ in 0..TRIES {
            if tell(&site, &call, &id, news.clone()).await {
                break;
            }
            sleep(PAUSE).await;
        }
    });
}

/// Whether the call has heard, or is not live with that take.
async fn tell(site: &Site, call: &CallName, request: &str, news: Content) -> bool {
    let outcome = site.cluster.post(call, Some((request, news))).await;
    !matches!(outcome, Err(_) | Ok(Err(PostRefusal::Busy)))
}
