//! Finds a recording's export from any relay.
//!
//! It is made and kept by the relay that was first asked for it, whose id is in the catalog's
//! `exports/CALL/ID`. If that relay has lost it or does not answer, there is none, and it is made again.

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

/// How the export of each recording stands, if it has one.
pub async fn states(site: &Site, recordings: &[Recording]) -> io::Result<Vec<Option<Export>>> {
    let keys = recordings.iter().map(key).collect();
    Ok(ask_makers(site, recordings, &stored::get_all(&site.directory.store, keys).await?).await)
}

/// Starts an export here, unless one is under way or done anywhere.
pub async fn start(site: &Site, recording: &Recording) -> io::Result<Export> {
    let (store, key) = (&site.directory.store, key(recording));
    loop {
        let entry = stored::get(store, &key).await?;
        let unchanged = (key.clone(), stored::revision(entry.as_ref()));
        let state = ask_makers(site, std::slice::from_ref(recording), &[entry]).await.remove(0);
        if let Some(export @ (Export::Working | Export::Ready { .. })) = state {
            return Ok(export);
        }
        // Started first, so that whoever reads the claim finds the job.
        let export = site.exports.start(recording, &site.own_origin)?;
        if stored::swap(store, unchanged, vec![stored::put(&key, &site.relay)]).await?.is_some() {
            return Ok(export);
        }
        if maker(stored::get(store, &key).await?.as_ref()) != site.relay {
            site.exports.remove(recording);
        }
    }
}

/// Drops the export of a recording that is being deleted. Another relay refuses to serve its own,
/// and removes that within minutes.
pub async fn forget(site: &Site, recording: &Recording) -> io::Result<()> {
    site.exports.remove(recording);
    stored::transact(&site.directory.store, vec![Op::Delete(key(recording))]).await.map(drop)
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
        Some(report.state.clone())
    };
    recordings.iter().zip(makers).map(state).collect()
}
