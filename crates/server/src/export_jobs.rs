//! Finds a recording's export from any relay.
//!
//! It is made and kept by the relay that was first asked for it, whose id is in the catalog's
//! `exports/CALL/ID`. If that relay has lost it or does not answer, there is none, and it is made again.
//! One that has failed is made again only once a request to start it has been told so.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use futures_util::{StreamExt, stream};
use panorelay_proto::member::{Member, RelayId};
use panorelay_store::{Entry, Op};

use crate::exports::{Export, Report};
use crate::recordings::Recording;
use crate::site::Site;
use crate::stored::{self, AT_ONCE};

/// Where a relay lists its own exports, for the others.
pub const REPORTS_PATH: &str = "/exports";

fn key(recording: &Recording) -> String {
    format!("exports/{}/{}", recording.call, recording.id)
}

/// Exists once a request has been told that the present export has failed.
fn told_key(recording: &Recording) -> String {
    key(recording) + "/told"
}

/// How the export of each recording stands, if it has one.
pub async fn states(site: &Site, recordings: &[Recording]) -> io::Result<Vec<Option<Export>>> {
    let keys = recordings.iter().map(key).collect();
    Ok(ask_makers(site, recordings, &stored::get_all(&site.directory.store, keys).await?).await)
}

/// Starts an export here, unless one is under way or done anywhere, or its failure is news.
pub async fn start(site: &Site, recording: &Recording) -> io::Result<Export> {
    let (store, key, told) = (&site.directory.store, key(recording), told_key(recording));
    loop {
        let entry = stored::get(store, &key).await?;
        let unchanged = (key.clone(), stored::revision(entry.as_ref()));
        let state = ask_makers(site, std::slice::from_ref(recording), &[entry]).await.remove(0);
        match state {
            Some(export @ (Export::Working | Export::Ready { .. })) => return Ok(export),
            Some(failed) if stored::get(store, &told).await?.is_none() => {
                stored::swap(store, unchanged, vec![stored::put(&told, &true)]).await?;
                return Ok(failed);
            }
            _ => {}
        }
        // Started first, so that whoever reads the claim finds the job.
        let export = site.exports.start(recording, &site.origin)?;
        let claim = vec![stored::put(&key, &site.relay), Op::Delete(told.clone())];
        if stored::swap(store, unchanged, claim).await?.is_some() {
            return Ok(naming_maker(export, site.relay));
        }
        if maker(stored::get(store, &key).await?.as_ref()) != site.relay {
            site.exports.cancel(recording);
        }
    }
}

/// Drops the export of a recording that is being deleted. Another relay refuses to serve its own,
/// and removes that within minutes.
pub async fn forget(site: &Site, recording: &Recording) -> io::Result<()> {
    site.exports.remove(recording);
    let deletions = [key(recording), told_key(recording)].map(Op::Delete);
    stored::transact(&site.directory.store, deletions.into()).await.map(drop)
}

/// Has an export's URL name the relay that holds the file, since it may lead to any other.
fn naming_maker(mut export: Export, maker: Option<RelayId>) -> Export {
    if let (Export::Ready { url, .. }, Some(maker)) = (&mut export, maker) {
        *url = format!("{url}?relay={}", maker.0);
    }
    export
}

fn maker(entry: Option<&Entry>) -> Option<RelayId> {
    stored::value(entry).unwrap_or_default()
}

async fn ask_makers(
    site: &Site,
    recordings: &[Recording],
    entries: &[Option<Entry>],
) -> Vec<Option<Export>> {
    let makers: Vec<_> = entries.iter().map(|entry| maker(entry.as_ref())).collect();
    let others: BTreeSet<_> = makers.iter().copied().filter(|&it| it != site.relay).collect();
    let mut members = (site.cluster.members)();
    members.retain(|member| others.contains(&Some(member.id)));
    let ask = |member: Member| async move {
        (Some(member.id), site.cluster.get(&member, REPORTS_PATH).await.unwrap_or_default())
    };
    let mut reports: BTreeMap<_, Vec<Report>> =
        stream::iter(members).map(ask).buffer_unordered(AT_ONCE).collect().await;
    reports.insert(site.relay, site.exports.reports());
    let state = |(recording, maker)| {
        let report = reports.get(&maker)?.iter().find(|it| it.is_of(recording))?;
        Some(naming_maker(report.state.clone(), maker))
    };
    recordings.iter().zip(makers).map(state).collect()
}
