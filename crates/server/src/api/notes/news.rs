//! Telling those who are in a call how a note stands, if its visit is live.

use std::io;
use std::time::Duration;

use panorelay_proto::access::Authority;
use panorelay_proto::note::NoteId;
use panorelay_proto::post::Content;
use panorelay_proto::unit::TakeId;
use panorelay_reader::Notebook;
use panorelay_relay::params::posts::params;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::asker::{Asker, live_call};
use super::shown::{Found, Shown};
use crate::messages::tell;

/// How often the call is told, until it has heard. It may be changing its homes or its take.
const TRIES: usize = 15;
const PAUSE: Duration = Duration::from_secs(1);
/// The pause between tries to tell of a deletion grows up to this.
const MAX_PAUSE: Duration = Duration::from_secs(8);
/// How long the answer to a deletion waits for the call to hear of it.
const PATIENCE: Duration = Duration::from_secs(8);
/// News of a note reaches its call within this time, by any relay's clock.
const NEWS_DELAY_MS: u64 = 60_000;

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
            if tell(&site.cluster, &call, &request, news).await
                && writers.is_none_or(|it| it == take)
            {
                break;
            }
            sleep(PAUSE).await;
        }
    });
}

/// Tells them of a deletion, once however often that is repeated. It fails if the call has not heard, and may
/// still send newcomers the words that were written at `written_ms`.
pub async fn announce_deletion(
    asker: &Asker,
    (id, take): (NoteId, TakeId),
    written_ms: u64,
) -> io::Result<()> {
    let (site, call, id) = (asker.site.clone(), asker.call.clone(), id.to_string());
    let (version, made_ms) = (u64::MAX, u64::MAX);
    let news = Content::Note { id: id.clone(), version, take, made_ms, note: Value::Null };
    let age_ms = site.keys.now().ms().saturating_sub(written_ms);
    let kept_ms = (params().memory.as_ms() as u64 + NEWS_DELAY_MS).saturating_sub(age_ms);
    let try_once = move || {
        let (site, call, id, news) = (site.clone(), call.clone(), id.clone(), news.clone());
        async move { tell(&site.cluster, &call, &id, news).await }
    };
    retract(Duration::from_millis(kept_ms), try_once).await
}

/// Tries until the call has heard, or has dropped the note's words, which it `keeps` for so long. That goes on after
/// a failure.
async fn retract<Heard: Future<Output = bool> + Send>(
    keeps: Duration,
    try_once: impl Fn() -> Heard + Send + 'static,
) -> io::Result<()> {
    let deadline = Instant::now() + keeps.max(PAUSE * TRIES as u32);
    let telling = tokio::spawn(async move {
        let mut pause = PAUSE;
        while !try_once().await && Instant::now() < deadline {
            sleep(pause).await;
            pause = MAX_PAUSE.min(2 * pause);
        }
    });
    if !keeps.is_zero() && timeout(PATIENCE, telling).await.is_err() {
        return Err(io::Error::other(
            "the note is erased, but its call is out of reach and may still show it: try again",
        ));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_deletion_is_confirmed_only_once_its_call_has_heard_and_is_told_however_late() {
        for (keeps_s, away_s, is_confirmed) in [(600, 2, true), (600, 500, false), (0, 10, true)] {
            let has_heard = Arc::new(AtomicBool::new(false));
            let (heard, back) = (has_heard.clone(), Instant::now() + Duration::from_secs(away_s));
            let try_once = move || {
                heard.store(Instant::now() >= back, Ordering::Relaxed);
                std::future::ready(Instant::now() >= back)
            };
            let outcome = retract(Duration::from_secs(keeps_s), try_once).await;
            assert_eq!(outcome.is_ok(), is_confirmed, "{away_s} s");
            sleep(Duration::from_secs(away_s) + MAX_PAUSE).await;
            assert!(has_heard.load(Ordering::Relaxed), "{away_s} s");
        }
    }
}
