//! Finds and reads recordings for a relay's replays: from its own disk, the archive or other relays.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::{FrameSet, Key, RecordedFrame};
use panorelay_proto::unit::Frame;
use panorelay_reader::{ArchiveAnswer, Copies, Finding, Listing, Request, Task};
use panorelay_relay::params::replay::params;
use panorelay_relay::{RecordingName, ReplayAnswer, ReplayRequest, Shard, StoredTake};
use tokio::sync::Semaphore;
use tokio::task::block_in_place;

use super::archive::{Archive, Threads};
use super::client::operate;
use super::spare_reads::SpareReads;
use super::store::Store;
use panorelay_membership::keys::{Keys, PEER_TOKEN_LIFE};
use panorelay_transport::clock;
use panorelay_transport::runner::Handle;
use panorelay_transport::tls::Trust;

/// Picks from a call's listing, in order, the takes of the recording that has this name.
pub type Grouping = Arc<dyn Fn(&Listing, &RecordingName) -> Vec<Key> + Send + Sync>;

/// How a relay asks its own recorder about the cluster's recordings.
pub struct ClusterAccess {
    /// The recorder's address.
    pub recorder: SocketAddr,
    /// Which certificate it has.
    pub trust: Trust,
    /// What signs the requests, if the cluster has keys.
    pub keys: Option<Arc<Keys>>,
    /// What says which takes make one recording.
    pub grouping: Option<Grouping>,
}

/// Carries out the shards' [`ReplayRequest`]s, on threads of its own.
#[derive(Clone)]
pub struct ReplayService {
    sources: Arc<Sources>,
    threads: Arc<Threads>,
}

struct Sources {
    disk: Option<SpareReads>,
    archive: Option<Archive>,
    cluster: ClusterAccess,
    /// Limits the reads of the archive and of other relays, which may hang.
    remote_reads: Semaphore,
}

impl ReplayService {
    /// Starts its threads.
    pub fn start(
        store: Option<&Store>,
        archive: Option<Archive>,
        cluster: ClusterAccess,
    ) -> io::Result<Self> {
        let sources = Arc::new(Sources {
            disk: store.map(|it| SpareReads::new(it.index())),
            archive,
            cluster,
            remote_reads: Semaphore::new(params().max_remote_reads),
        });
        Ok(Self { sources, threads: Arc::new(Threads::start()?) })
    }

    /// Takes a shard's requests, and has their answers handed to it. It never waits.
    pub fn serve(&self, shard: &mut Shard, handle: &Handle<Shard>) {
        for request in shard.replay_requests() {
            let (sources, handle) = (self.sources.clone(), handle.clone());
            let tell = move |answer| {
                handle.act(|now, shard, net| shard.on_replay_answer(now, answer, net)).ok();
            };
            match request {
                ReplayRequest::Find(name, known) => self.threads.spawn_blocking(move || {
                    let found = sources.cluster.find(&name, &known).map_err(|it| it.to_string());
                    tell(ReplayAnswer::Found(name, found))
                }),
                ReplayRequest::Read(take, frames) => {
                    self.threads.spawn(async move { sources.read(&take, frames, tell).await })
                }
            };
        }
    }
}

impl Sources {
    /// Frames that were never saved are read too, since saved ones may be predicted from them.
    async fn read(&self, take: &StoredTake, frames: Range<Frame>, tell: impl Fn(ReplayAnswer)) {
        let (manifest, key) = (&take.manifest, take.manifest.key());
        let mut sought = FrameSet::from(frames.clone()).before(manifest.saved.end());
        let saved = Some(sought.common(&manifest.saved)).filter(|it| !it.is_empty());
        let needed = saved.unwrap_or(sought.clone());
        let is_lacking = |sought: &FrameSet| !sought.common(&needed).is_empty();
        let hand_on = |found: Vec<RecordedFrame>, sought: &mut FrameSet| {
            found.iter().for_each(|it| sought.remove(it.frame));
            let units = found.iter().flat_map(|it| it.units.iter().cloned()).collect();
            tell(ReplayAnswer::Units(key.clone(), frames.start, units));
        };
        // Only a read of the whole cluster compares copies.
        let is_trusted = !take.is_doubtful && manifest.archived.differing.is_empty();
        if let Some(disk) = self.disk.as_ref().filter(|_| is_trusted) {
            let patience = clock::duration(params().refresh_interval);
            hand_on(disk.read(key.clone(), sought.clone(), patience).await, &mut sought);
        } else {
            hand_on(Vec::new(), &mut sought);
        }
        if !is_lacking(&sought) {
            return tell(ReplayAnswer::Read(key, frames.start, true));
        }
        // The shard asks again for as long as anyone wants the frames.
        let patience = clock::duration(params().read_patience);
        let Ok(_permit) = tokio::time::timeout(patience, self.remote_reads.acquire()).await else {
            return tell(ReplayAnswer::Read(key, frames.start, false));
        };
        if let Some(archive) = self.archive.as_ref().filter(|_| is_trusted && is_lacking(&sought)) {
            match archive.read_stretch(&key, &sought).await {
                Ok(found) => hand_on(found, &mut sought),
                Err(error) => tracing::warn!("cannot read {key} from the archive: {error}"),
            }
        }
        let mut is_lost = true;
        if is_lacking(&sought) {
            let rest = sought.first().unwrap_or(0)..sought.end();
            let (found, lost) =
                block_in_place(|| self.cluster.read(&key, rest)).unwrap_or_default();
            hand_on(found, &mut sought);
            is_lost = lost.covers(&sought.common(&manifest.saved));
        }
        tell(ReplayAnswer::Read(key, frames.start, is_lost));
    }
}

impl ClusterAccess {
    /// A recording's takes. While they are those that are `known`, the catalog alone brings them up to date.
    fn find(
        &self,
        name: &RecordingName,
        known: &[Arc<StoredTake>],
    ) -> io::Result<Vec<Arc<StoredTake>>> {
        let RecordingName { call, id, .. } = name;
        let group =
            self.grouping.as_ref().ok_or(io::Error::other("this relay plays no recordings"))?;
        if !known.is_empty() {
            let listing = self.list(call, Task::ListCatalog)?;
            if group(&listing, name).into_iter().eq(known.iter().map(|it| it.manifest.key())) {
                let renew = |old: &Arc<StoredTake>| {
                    let StoredTake { mut manifest, is_over, .. } =
                        describe(&listing, &listing.takes[&old.manifest.key()]);
                    manifest.merge(&old.manifest);
                    Arc::new(StoredTake { manifest, is_over, ..StoredTake::clone(old) })
                };
                return Ok(known.iter().map(renew).collect());
            }
        }
        let listing = self.list(call, Task::List)?;
        let keys = group(&listing, name);
        let is_deleted = listing.takes.range(Key::of_number(call, *id)).next().is_some();
        let takes = keys.iter().map(|key| Arc::new(describe(&listing, &listing.takes[key])));
        let takes = Vec::from_iter(takes);
        let is_unsure =
            if takes.is_empty() { !is_deleted } else { may_end_early(&listing, &takes) };
        match listing.doubt(Some(call)).filter(|_| is_unsure) {
            Some(why) => Err(io::Error::other(why)),
            None => Ok(takes),
        }
    }

    fn list(&self, call: &CallName, task: Task) -> io::Result<Listing> {
        match operate(self.request(call, task), self.trust.clone())?.next().transpose()? {
            Some(Finding::Listed(listing)) => Ok(listing),
            _ => Err(io::Error::other("the relays listed nothing")),
        }
    }

    /// Those of some frames whose copies agree, and those that are lost.
    fn read(&self, key: &Key, frames: Range<Frame>) -> io::Result<(Vec<RecordedFrame>, FrameSet)> {
        let (take, camera) = (Some(key.take), Some(key.camera.unwrap_or_default()));
        let request = Request { take, camera, frames, ..self.request(&key.call, Task::Fetch) };
        let mut found = Vec::new();
        for finding in operate(request, self.trust.clone())? {
            match finding? {
                Finding::Frame { frame, .. } => found.push(frame),
                Finding::Read(account) => {
                    found.retain(|it| !account.differing.contains(it.frame));
                    return Ok((found, account.lost.union(&account.differing)));
                }
                _ => {}
            }
        }
        Err(io::Error::other("the take is not listed"))
    }

    fn request(&self, call: &CallName, task: Task) -> Request {
        let token =
            self.keys.as_ref().map(|it| it.issue(Some(call), &[Right::Read], PEER_TOKEN_LIFE));
        Request::new(vec![self.recorder], token.unwrap_or_default(), Some(call.clone()), task)
    }
}

/// Whether a recording would be played as complete, although it may have takes that are not listed. One that is
/// still growing claims no end, so its viewers can go back while the archive is down.
fn may_end_early(listing: &Listing, takes: &[Arc<StoredTake>]) -> bool {
    let may_hide_takes =
        listing.catalog_doubt.is_some() || listing.archive == ArchiveAnswer::Silent;
    may_hide_takes && takes.iter().all(|it| it.is_over)
}

fn describe(listing: &Listing, copies: &Copies) -> StoredTake {
    let age = listing.age(copies, clock::wall_time().ms());
    StoredTake {
        manifest: copies.manifest.clone(),
        is_over: age.is_over || age.is_stuck,
        holders: copies.held.keys().copied().collect(),
        is_doubtful: copies.may_have_false_frames(),
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::recording::Manifest;
    use panorelay_proto::sample;

    use super::*;

    #[test]
    fn a_recording_is_not_played_as_complete_while_takes_may_be_hidden() {
        let take = |is_over| {
            let manifest = Manifest::new("hall".parse().unwrap(), sample::take());
            Arc::new(StoredTake { manifest, is_over, holders: Vec::new(), is_doubtful: false })
        };
        let [sound, mut silent, mut restored] = <[Listing; 3]>::default();
        silent.archive = ArchiveAnswer::Silent;
        restored.catalog_doubt = Some("it may be an old copy".into());
        assert!(!may_end_early(&sound, &[take(true)]));
        for listing in [silent, restored] {
            assert!(may_end_early(&listing, &[take(true)]));
            assert!(!may_end_early(&listing, &[take(true), take(false)]));
        }
    }
}
