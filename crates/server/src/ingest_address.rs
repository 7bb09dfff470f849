//! The one address that the API gives to cameras, which the catalog keeps as `ingest`.
//!
//! It is that of the ingest which started last, for as long as one with that address runs and does not drain.
//! Those keep writing it, and any other takes its place once they have stopped.

use std::io;
use std::time::{Duration, Instant};

use panorelay_ingest::Ingest;
use panorelay_node::store::StoreClient;
use panorelay_store::Revision;
use serde::{Deserialize, Serialize};

use crate::directory::Directory;
use crate::stored;

const INGEST: &str = "ingest";
/// An address that is not written for this long is of an ingest that has gone.
const LIFE: Duration = Duration::from_secs(5);

/// Where cameras dial.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IngestAddress {
    host: String,
    rtmp: u16,
    rtmps: u16,
    srt: u16,
}

impl IngestAddress {
    /// An ingest's ports at a name, or at an address as a URL has it.
    pub fn new(host: String, ingest: &Ingest) -> Self {
        let ports = ingest.ports();
        Self { host, rtmp: ports.rtmp, rtmps: ports.rtmps, srt: ports.srt }
    }

    /// The one that cameras are given.
    pub(crate) async fn read(directory: &Directory) -> io::Result<Option<Self>> {
        stored::value(stored::get(&directory.store, INGEST).await?.as_ref())
    }

    /// The URLs for RTMP, RTMPS, SRT and WHIP.
    pub(crate) fn urls(&self, stream_key: &str) -> [String; 4] {
        let Self { host, rtmp, rtmps, srt } = self;
        let (stream_id, passphrase) = panorelay_ingest::StreamKey::split(stream_key);
        let rtmp_port = if *rtmp == 1935 { String::new() } else { format!(":{rtmp}") };
        [
            format!("rtmp://{host}{rtmp_port}/live"),
            format!("rtmps://{host}:{rtmps}/live"),
            format!("srt://{host}:{srt}?streamid={stream_id}&passphrase={passphrase}"),
            format!("https://{host}:{rtmps}{}", panorelay_ingest::whip::PATH),
        ]
    }
}

/// What the catalog has.
#[derive(Serialize, Deserialize)]
struct Announcement {
    #[serde(flatten)]
    address: IngestAddress,
    /// Whether its ingest drains. Its address stays until there is a better, since it may only be restarting.
    #[serde(default)]
    is_leaving: bool,
}

/// One ingest's part in keeping that address right.
pub(crate) struct Announcer {
    address: IngestAddress,
    /// The entry's last revision, and when that was first seen. None until it has written its own.
    seen: Option<(Revision, Instant)>,
}

impl Announcer {
    pub fn new(address: IngestAddress) -> Self {
        Self { address, seen: None }
    }

    /// Writes its address if that is due. One that `is_alone` has nobody to show that it runs.
    pub async fn announce(
        &mut self,
        store: &StoreClient,
        is_leaving: bool,
        is_alone: bool,
    ) -> io::Result<()> {
        let entry = stored::get(store, INGEST).await?;
        let revision = stored::revision(entry.as_ref());
        let since = self.seen.filter(|it| it.0 == revision).map_or(Instant::now(), |it| it.1);
        let age = if is_alone { Duration::ZERO } else { since.elapsed() };
        let known = stored::value(entry.as_ref())?.filter(|_| self.seen.is_some() || is_leaving);
        if known.is_none_or(|known| self.should_replace(&known, age, is_leaving)) {
            let own = Announcement { address: self.address.clone(), is_leaving };
            stored::write(store, stored::put(INGEST, &own)).await?;
        }
        self.seen = Some((revision, since));
        Ok(())
    }

    /// Whether to write over an announcement that has stood for this `age`.
    fn should_replace(&self, known: &Announcement, age: Duration, is_leaving: bool) -> bool {
        match (known.address == self.address, is_leaving) {
            (true, true) => !known.is_leaving,
            (true, false) => known.is_leaving || age > LIFE / 4,
            (false, true) => false,
            (false, false) => known.is_leaving || age > LIFE,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(host: &str) -> IngestAddress {
        IngestAddress { host: host.into(), rtmp: 1935, rtmps: 1936, srt: 9000 }
    }

    #[test]
    fn an_address_is_replaced_once_its_ingest_drains_or_is_gone_and_never_by_one_that_drains() {
        let replaces = |has_left, age, is_leaving| {
            let known = Announcement { address: at("other"), is_leaving: has_left };
            Announcer::new(at("own")).should_replace(&known, age, is_leaving)
        };
        assert!(!replaces(false, LIFE / 2, false));
        assert!(replaces(true, Duration::ZERO, false) && replaces(false, LIFE * 2, false));
        assert!(!replaces(true, LIFE * 2, true));
    }

    #[test]
    fn the_address_is_stored_as_earlier_releases_stored_it() {
        let earlier = serde_json::to_string(&at("own")).unwrap();
        let known: Announcement = serde_json::from_str(&earlier).unwrap();
        assert!(known.address == at("own") && !known.is_leaving);
    }
}
