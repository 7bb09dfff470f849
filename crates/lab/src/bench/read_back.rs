//! After the run: what the relays' disks had synced when, and what can be read back.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::SystemTime;

use panorelay_node::http::Client;
use panorelay_node::recording::{SyncLogReply, Synced, operate};
use panorelay_node::tls::Trust;
use panorelay_proto::member::Member;
use panorelay_proto::unit::{Track, UnitId};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_reader::Finding;
use rayon::prelude::*;

use super::options::Relays;
use crate::actor::{call_name, read_request};
use crate::history::{CameraLog, Kept, ReadBack, Run};
use crate::judge::recording::saved_lost;
use crate::population::Population;

/// Reads every recorded call through the cluster, and returns the calls whose reads failed, with why.
/// What a failed read did not bring is lost.
pub(super) fn read_back(
    population: &Population,
    (relays, members): (&Relays, &[Member]),
    now: Time,
    cameras: &mut [CameraLog],
) -> io::Result<Vec<(usize, String)>> {
    let (trust, token) = match relays {
        Relays::Local { .. } => (Trust::loopback(), String::new()),
        Relays::Running { trust, token, .. } => (trust.clone(), token.clone()),
    };
    let recorded =
        cameras.par_iter_mut().filter(|camera| population.spec(camera.call).record.is_on());
    let failures = recorded.map(|camera| {
        let mut failure = None;
        let mut read = ReadBack { at: now, ..ReadBack::default() };
        // A cluster that was running already may have other takes of a call of this name.
        for take in &camera.takes {
            let mut request = read_request(camera.call, members, token.clone());
            request.take = Some(take.take);
            for finding in operate(request, trust.clone())? {
                finding.iter().for_each(|finding| read.add(finding));
                failure = failure.or_else(|| why_it_failed(&finding));
            }
        }
        camera.read_back = Some(read);
        Ok(failure.map(|why| (camera.call, why)))
    });
    failures.filter_map(Result::transpose).collect()
}

/// Why a read may have left out frames that are not gone.
fn why_it_failed(finding: &io::Result<Finding>) -> Option<String> {
    match finding {
        Ok(Finding::Read(account)) if !account.unreachable.is_empty() => {
            Some(format!("frames {} were out of reach", account.unreachable))
        }
        Ok(_) => None,
        Err(error) => Some(error.to_string()),
    }
}

/// A line for each failed read because of which saved frames count as lost.
pub(super) fn explain_losses(run: &Run, failures: Vec<(usize, String)>) -> Vec<String> {
    let has_lost = |call| run.cameras.iter().any(|it| it.call == call && saved_lost(run, it) > 0);
    let explain = |(call, why)| {
        format!("reading {} back failed, so its saved frames count as lost: {why}", call_name(call))
    };
    failures.into_iter().filter(|&(call, _)| has_lost(call)).map(explain).collect()
}

/// Fetches the sync log of a relay on another machine, and enters it in the history.
///
/// The relay's clock is taken to have read `asked` when the request left, so its syncs seem earlier
/// than they were by the time that the request took.
pub(super) fn hear(
    (witness, client): (SocketAddr, &Client),
    start: SystemTime,
    cameras: &mut [CameraLog],
) -> io::Result<()> {
    let elapsed = start.elapsed().unwrap_or_default();
    let SyncLogReply { relay, asked, log } =
        serde_json::from_str(&client.get_blocking(witness, "/sync-log")?)?;
    enter_sync_log(relay.0 as usize, &log, asked.checked_sub(elapsed).unwrap_or(start), cameras);
    Ok(())
}

/// Enters a relay's sync log in the history of a run that began at `start`.
pub(super) fn enter_sync_log(
    relay: usize,
    log: &[Synced],
    start: SystemTime,
    cameras: &mut [CameraLog],
) {
    let mut by_call = BTreeMap::<_, Vec<_>>::new();
    log.iter().for_each(|synced| by_call.entry(&synced.key.call).or_default().push(synced));
    for camera in cameras {
        let name = call_name(camera.call);
        for Synced { at, key, frames, level, ancestors } in by_call.get(&name).into_iter().flatten()
        {
            let at = Time(0)
                + TimeDelta(at.duration_since(start).unwrap_or_default().as_micros() as i64);
            let units = camera.take(key.take).into_iter().flat_map(|take| &take.units);
            let tracks = (0..units.map(Vec::len).max().unwrap_or(0) as u16).map(Track);
            let tracks = tracks.filter(|track| track.tile().is_none_or(|it| Some(it.1) == *level));
            let own =
                tracks.flat_map(|track| frames.iter().map(move |frame| UnitId { track, frame }));
            for id @ UnitId { track, frame } in own.chain(ancestors.iter().copied()) {
                let made = camera.unit(key.take, id);
                camera
                    .synced
                    .extend(made.map(|made| (at, relay, Kept(key.take, track, frame, made))));
            }
        }
    }
}
