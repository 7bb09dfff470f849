//! The archive in a folder.

use std::ops::Range;
use std::time::Duration;
use std::{fs, io};

use bytes::Bytes;
use object_store::Result;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{
    Archived, CameraId, FrameSet, ListRequest, ListSource, RecordedFrame,
};
use panorelay_proto::unit::{TakeId, Track, Unit, UnitId};
use panorelay_proto::units::Time;
use panorelay_reader::{Request, TakeName, Task};
use panorelay_recorder::{ArchiveEvent, ArchiveRequest, ArchivedTakes, Upload};
use tempfile::TempDir;

use super::layout::{FRAMES, Folders, MANIFESTS, TOMBSTONE};
use super::*;
use crate::recording::tests::{frame, key, manifest};
use crate::recording::{Record, Store, StoreConfig, operate_on_archive};

pub(super) async fn upload_as(
    archive: &Archive,
    manifest: Manifest,
    frames: Range<Frame>,
    make: impl Fn(Frame) -> RecordedFrame,
) -> Result<Archived> {
    let record = |number| Bytes::from(Record::Frame(make(number)).encode(0).to_vec());
    let records = frames.clone().map(record).collect();
    let upload =
        Upload { key: manifest.key(), manifest: Some(manifest.into()), frames, continues: false };
    archive.upload(&upload, records).await
}

pub(super) async fn upload(archive: &Archive, frames: Range<Frame>) -> Archived {
    upload_as(archive, *manifest(), frames, frame).await.unwrap()
}

/// What a relay that has a hundred frames may drop.
pub(super) async fn check(archive: &Archive) -> Result<FrameSet> {
    archive.check(&key(), &(0..100).into(), |number| Some(frame(number))).await
}

/// A frame of another take.
pub(super) fn frame_of(take: TakeId, number: Frame) -> RecordedFrame {
    let id = UnitId { track: Track(0), frame: number };
    let unit = Unit::seal(take, id, None, Time(5), "other".into());
    RecordedFrame { frame: number, units: [Arc::new(unit)].into() }
}

/// A frame that is one unit of zeros.
pub(super) fn filler(frame: Frame, bytes: usize) -> RecordedFrame {
    let id = UnitId { track: Track(0), frame };
    let unit = Unit::seal(key().take, id, None, Time(5), vec![0; bytes].into());
    RecordedFrame { frame, units: [Arc::new(unit)].into() }
}

pub(super) fn every_call() -> ListRequest {
    ListRequest::new(ListSource::Archive, None)
}

fn one_call() -> ListRequest {
    ListRequest::new(ListSource::Archive, Some(key().call))
}

fn path_of(frames: Range<Frame>) -> Path {
    Folders::of(&key()).object(&frames).path
}

fn settled(frames: Frame) -> Manifest {
    Manifest { saved: (0..frames).into(), settled: frames, ..*manifest() }
}

fn closed(frames: Frame) -> Manifest {
    Manifest { ended: Some(frames), ..settled(frames) }
}

/// The archive in `store` under `site`, as a relay has it whose recordings are beside that.
fn of_relay(site: &TempDir, relay: u32, trusts_folder: bool) -> Archive {
    let recordings = site.path().join(relay.to_string());
    fs::create_dir_all(&recordings).unwrap();
    let user = ArchiveUser {
        relay: RelayId(relay),
        recordings: Some(recordings),
        trusts_folder,
        says_apart: false,
    };
    Archive::open(site.path().join("store").to_str().unwrap()).unwrap().used_by(user).unwrap()
}

pub(super) fn files(folder: &TempDir, kind: &str) -> Vec<std::path::PathBuf> {
    let entries =
        fs::read_dir(folder.path().join(format!("{kind}/hall/{}", TakeName::of(&key())))).unwrap();
    let mut files: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    files.sort();
    files
}

/// A bucket that takes so long over each write, and over each read.
fn slow_bucket(write: Duration, read: Duration) -> Archive {
    let config =
        ThrottleConfig { wait_put_per_call: write, wait_get_per_call: read, ..<_>::default() };
    Archive::new(ThrottledStore::new(InMemory::new(), config), None)
}

pub(super) fn open(folder: &TempDir) -> Archive {
    Archive::open(folder.path().to_str().unwrap()).unwrap()
}

#[tokio::test]
async fn overlapping_uploads_make_one_recording_even_if_one_is_damaged() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    for frames in [0..6, 0..6, 3..9, 0..2, 12..14] {
        assert_eq!(upload(&archive, frames.clone()).await.frames, frames.into());
    }
    std::fs::write(folder.path().join(path_of(0..2).as_ref()), "torn").unwrap();
    let listed = archive.list(&one_call()).await.unwrap().manifests;
    assert_eq!(listed, [manifest().as_archived((0..9).chain(12..14).collect())]);
    let mut reader = ArchiveReader::new(archive, key());
    for number in 0..15 {
        let expected = listed[0].archived.frames.contains(number).then(|| frame(number));
        assert_eq!(reader.read(number).await, expected);
    }
}

#[tokio::test]
async fn an_upload_after_a_deletion_brings_nothing_back() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    upload(&archive, 0..6).await;
    archive.erase(&Manifest { deleted: true, ..*manifest() }).await.unwrap();
    assert_eq!(upload(&archive, 6..9).await, Archived::erased());
    assert_eq!(archive.paths(&Path::default()).await.unwrap().len(), 1);

    // This uploader died before it could look for the tombstone.
    archive.put(&path_of(9..12), "frames".into()).await.unwrap();
    let listed = archive.list(&every_call()).await.unwrap().manifests;
    assert!(listed[0].deleted && listed[0].archived.frames.is_empty());
    assert_eq!(archive.paths(&Path::default()).await.unwrap().len(), 1);
}

#[tokio::test]
async fn listing_one_call_reads_nothing_of_another() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    upload(&archive, 0..2).await;
    archive
        .put(&Path::from("manifests/hall2/1/0000000000-00000000.json"), "?".into())
        .await
        .unwrap();
    let listed = archive.list(&one_call()).await.unwrap();
    assert_eq!((listed.manifests.len(), listed.damaged.len()), (1, 0));
    assert_eq!(archive.list(&every_call()).await.unwrap().damaged[0].to_string(), "hall2 take 1");
}

#[tokio::test]
async fn every_relay_learns_on_whose_disk_a_folder_is() {
    let site = TempDir::new().unwrap();
    of_relay(&site, 0, false).survey().await.unwrap();
    let other = of_relay(&site, 1, true);
    let survey = other.survey().await.unwrap();
    assert_eq!((survey.on_disk_of, survey.apart_from), ([RelayId(0)].into(), [RelayId(1)].into()));
    of_relay(&site, 0, true).survey().await.unwrap();
    assert!(other.survey().await.unwrap().on_disk_of.is_empty());
}

#[tokio::test]
async fn only_a_providers_own_bucket_is_apart_without_the_operators_word() {
    let survey = async |endpoint: Option<&str>, says_apart| {
        let user =
            ArchiveUser { relay: RelayId(0), recordings: None, trusts_folder: false, says_apart };
        let archive =
            Archive { endpoint: endpoint.map(Into::into), ..Archive::new(InMemory::new(), None) };
        let survey = archive.used_by(user).unwrap().survey().await.unwrap();
        survey.is_said_apart && survey.on_disk_of.is_empty()
    };
    assert!(survey(None, false).await);
    assert!(!survey(Some("http://host.docker.internal:9000"), false).await);
    assert!(survey(Some("https://store.example.com"), true).await);
    assert!(!survey(Some("http://127.0.0.1:9000"), true).await);
}

#[tokio::test]
async fn nothing_is_stored_or_believed_beneath_a_mount_point() {
    let site = TempDir::new().unwrap();
    let (archive, store, away) =
        (of_relay(&site, 0, true), site.path().join("store"), site.path().join("away"));
    upload(&archive, 0..6).await;
    fs::rename(&store, &away).unwrap();
    fs::create_dir(&store).unwrap();
    assert!(upload_as(&archive, *manifest(), 6..9, frame).await.is_err());
    assert!(archive.erase(&Manifest { deleted: true, ..*manifest() }).await.is_err());
    assert!(check(&archive).await.is_err() && archive.list(&every_call()).await.is_err());
    assert!(archive.survey().await.is_err());

    fs::remove_dir(&store).expect("it is still empty");
    fs::rename(&away, &store).unwrap();
    upload(&archive, 6..9).await;
    assert_eq!(check(&archive).await.unwrap(), (0..9).into());
}

#[test]
fn a_relay_that_has_dropped_frames_for_one_archive_accepts_no_other() {
    let (site, threads) = (TempDir::new().unwrap(), Threads::start().unwrap());
    let (archive, store) = (of_relay(&site, 0, true), site.path().join("store"));
    threads.block_on(upload(&archive, 0..6));
    threads.block_on(check(&archive)).unwrap();
    fs::rename(&store, site.path().join("away")).unwrap();
    let restarted = of_relay(&site, 0, true);
    assert!(matches!(restarted.probe(), Err(ArchiveError::Unreachable(_))));
    assert!(restarted.ensure_same().is_err());
    of_relay(&site, 1, true).probe().unwrap();
    assert!(matches!(restarted.probe(), Err(ArchiveError::Unusable(_))));

    fs::copy(site.path().join("away/identity"), store.join("identity")).unwrap();
    restarted.probe().unwrap();
    assert!(threads.block_on(check(&restarted)).unwrap().is_empty());
}

#[tokio::test]
async fn no_frame_is_replaced_whatever_the_bounds_and_no_other_camera_adds_any() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    upload(&archive, 5000..5006).await;
    let stored = || [FRAMES, MANIFESTS].map(|kind| files(&folder, kind)).concat();
    let contents = || stored().iter().map(|it| fs::read(it).unwrap()).collect::<Vec<_>>();
    let before = contents();
    for frames in [5000..5006, 4990..5001, 5005..5010, 5002..5003] {
        let refused = upload_as(&archive, closed(5010), frames, |it| filler(it, 9)).await;
        assert!(refused.unwrap_err().to_string().contains("has another frame"));
    }
    let rival = Manifest { camera: Some(CameraId::of(None, "rival")), ..closed(5010) };
    upload_as(&archive, rival, 5000..5010, |it| filler(it, 9)).await.unwrap();
    assert_eq!(contents(), before);
}

#[tokio::test]
async fn pages_have_whole_calls_and_together_have_each_once() {
    let folder = TempDir::new().unwrap();
    for archive in [open(&folder), Archive::new(InMemory::new(), None)] {
        let calls = ["a", "a-b", "a-b-c", "a0", "b", "c"];
        for (call, take) in calls.into_iter().flat_map(|call| [(call, 9), (call, 10)]) {
            let mut manifest = Manifest { call: call.parse().unwrap(), ..closed(0) };
            manifest.take.id = TakeId(take);
            upload_as(&archive, manifest, 0..0, frame).await.unwrap();
        }
        let through = Some("b".parse().unwrap());
        let mut request = ListRequest { limit: Some(3), through, ..every_call() };
        for expected in calls[..5].chunks(2) {
            let page = archive.list(&request).await.unwrap();
            let listed = page.manifests.iter().map(|it| it.call.as_str());
            assert!(listed.eq(expected.iter().flat_map(|&call| [call; 2])), "{page:?}");
            request.after = page.next;
        }
        assert_eq!(request.after, None);
    }
}

#[tokio::test]
async fn the_frames_of_a_damaged_object_are_stored_beside_it() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    upload(&archive, 0..6).await;
    fs::write(&files(&folder, FRAMES)[0], "torn").unwrap();
    assert_eq!(upload(&archive, 0..6).await.frames, (0..5).into());
    assert_eq!(upload(&archive, 5..6).await.frames, (5..6).into());
    let mut reader = ArchiveReader::new(archive, key());
    for number in 0..6 {
        assert_eq!(reader.read(number).await, Some(frame(number)));
    }
}

#[tokio::test]
async fn a_flipped_bit_in_one_frame_costs_no_other_of_its_object() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    upload(&archive, 0..6).await;
    let mut bytes = fs::read(&files(&folder, FRAMES)[0]).unwrap();
    bytes[40] ^= 1;
    fs::write(&files(&folder, FRAMES)[0], bytes).unwrap();
    let mut reader = ArchiveReader::new(archive, key());
    for number in 0..6 {
        assert_eq!(reader.read(number).await, (number > 0).then(|| frame(number)));
    }
}

#[tokio::test]
async fn objects_past_a_takes_end_reopen_it_unless_its_manifest_knows_of_them() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    let is_closed = async || archive.list(&every_call()).await.unwrap().manifests[0].is_closed();
    let mut manifest = closed(6);
    manifest.archived.frames = (6..8).into();
    upload_as(&archive, manifest.clone(), 0..8, frame).await.unwrap();
    assert!(is_closed().await);
    upload_as(&archive, manifest, 8..12, frame).await.unwrap();
    assert!(!is_closed().await);
}

#[tokio::test]
async fn a_damaged_or_stray_file_among_the_manifests_spoils_no_other() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    upload_as(&archive, settled(3), 0..3, frame).await.unwrap();
    upload_as(&archive, closed(6), 3..6, frame).await.unwrap();
    let [opening, closing] = &files(&folder, MANIFESTS)[..] else { panic!("not two manifests") };
    fs::write(opening.with_file_name(".DS_Store"), "?").unwrap();
    fs::write(opening, json_of(&settled(9))).unwrap();
    let listed = archive.list(&every_call()).await.unwrap();
    assert_eq!(listed.manifests, [closed(6).as_archived((0..6).into())]);
    assert!(listed.damaged.is_empty());

    fs::write(closing, "{").unwrap();
    let listed = archive.list(&every_call()).await.unwrap();
    assert!(listed.manifests.is_empty() && listed.damaged == [key()]);
}

#[tokio::test]
async fn a_take_whose_manifests_are_missing_is_named_as_long_as_it_has_frames() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    upload(&archive, 0..6).await;
    for (kind, damaged) in [(MANIFESTS, vec![key()]), (FRAMES, vec![])] {
        fs::remove_file(&files(&folder, kind)[0]).unwrap();
        for call in [&every_call(), &one_call()] {
            assert_eq!(archive.list(call).await.unwrap().damaged, damaged);
        }
    }
}

#[tokio::test]
async fn a_deletion_removes_uploads_that_were_cut_short() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    upload(&archive, 0..6).await;
    let unfinished = folder.path().join(format!("{}#1", path_of(6..9)));
    fs::write(&unfinished, "frames").unwrap();
    archive.erase(&Manifest { deleted: true, ..*manifest() }).await.unwrap();
    assert!(files(&folder, FRAMES).is_empty());
    fs::write(&unfinished, "frames").unwrap();
    archive.list(&every_call()).await.unwrap();
    assert!(files(&folder, FRAMES).is_empty());
}

#[tokio::test]
async fn retries_of_a_takes_first_upload_store_one_manifest() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    for frames in 6..12 {
        upload_as(&archive, settled(frames), 0..0, frame).await.unwrap();
    }
    assert_eq!(files(&folder, MANIFESTS).len(), 1);
    upload_as(&archive, Manifest { ended: Some(11), ..settled(12) }, 0..0, frame).await.unwrap();
    assert_eq!(files(&folder, MANIFESTS).len(), 2);
}

#[tokio::test(start_paused = true)]
async fn every_request_to_a_store_that_hangs_ends() {
    let forever = Duration::from_secs(1 << 20);
    let (archive, began) = (slow_bucket(forever, forever), tokio::time::Instant::now());
    assert!(upload_as(&archive, *manifest(), 0..6, frame).await.is_err());
    assert!(archive.erase(&Manifest { deleted: true, ..*manifest() }).await.is_err());
    assert!(archive.get(&path_of(0..6)).await.is_err());
    assert!(began.elapsed() < Duration::from_secs(100));
}

#[tokio::test(start_paused = true)]
async fn a_hung_folder_is_given_only_so_many_calls() {
    let folder = TempDir::new().unwrap();
    let (archive, begun) = (open(&folder), Arc::new(AtomicU32::new(0)));
    for _ in 0..2 * MAX_FOLDER_CALLS {
        let begun = begun.clone();
        let hang = async move {
            begun.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
            std::future::pending::<Result<()>>().await
        };
        assert!(archive.promptly(hang).await.is_err());
    }
    let begun = begun.load(std::sync::atomic::Ordering::Relaxed);
    assert_eq!(begun as usize, MAX_FOLDER_CALLS);
    assert!(archive.list(&every_call()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_large_object_is_given_as_long_as_it_needs() {
    let (path, object) = (path_of(0..6), Bytes::from(vec![0; 2_400_000]));
    let archive = slow_bucket(Duration::from_secs(80), Duration::ZERO);
    archive.put(&path, object.clone().into()).await.unwrap();
    let archive = slow_bucket(Duration::from_secs(300), Duration::ZERO);
    for is_enough in [false, false, true] {
        assert_eq!(archive.put(&path, object.clone().into()).await.is_ok(), is_enough);
    }
}

#[test]
fn an_upload_ends_with_the_frame_that_fills_an_object() {
    let (site, (tell, events)) = (TempDir::new().unwrap(), std::sync::mpsc::channel());
    let config =
        StoreConfig { directory: site.path().join("0"), limit_bytes: None, sync_log: None };
    let mut store = Store::open(&config).unwrap();
    store.write_manifest(manifest());
    (0..20).for_each(|number| store.write(&key(), filler(number, 3 << 20)).unwrap());
    store.sync().unwrap();
    let tell = move |event| drop(tell.send(event));
    let service = ArchiveService::start(open(&site), Some(store.index()), tell).unwrap();
    service.ask(ArchiveRequest::Upload(Upload {
        key: key(),
        manifest: None,
        frames: 0..20,
        continues: false,
    }));
    let ArchiveEvent::Stored(_, stored) = events.recv().unwrap() else { panic!("not stored") };
    assert_eq!(stored.unwrap().frames, (0..16).into());
}

#[test]
fn reads_of_more_takes_than_there_are_readers_wait_their_turn() {
    let (archive, threads) = (Archive::new(InMemory::new(), None), Threads::start().unwrap());
    let (tell, events) = std::sync::mpsc::channel();
    let service =
        ArchiveService::start(archive.clone(), None, move |it| drop(tell.send(it))).unwrap();
    for take in 0..100 {
        let mut manifest = *manifest();
        manifest.take.id = TakeId(take);
        let frame = |number| frame_of(TakeId(take), number);
        threads.block_on(upload_as(&archive, manifest.clone(), 0..1, frame)).unwrap();
        service.ask(ArchiveRequest::Read(manifest.key(), 0));
    }
    assert!(
        events.iter().take(100).all(|event| matches!(event, ArchiveEvent::Read(_, 0, Some(_))))
    );
}

#[test]
fn a_take_whose_manifests_are_all_damaged_can_be_deleted_from_the_archive_alone() {
    let (folder, threads) = (TempDir::new().unwrap(), Threads::start().unwrap());
    let archive = open(&folder);
    threads.block_on(upload(&archive, 0..6));
    files(&folder, MANIFESTS).iter().for_each(|path| fs::write(path, "torn").unwrap());
    let request = Request::new(Vec::new(), String::new(), Some(key().call), Task::Delete);
    let findings = operate_on_archive(archive.clone(), request);
    findings.unwrap().collect::<io::Result<Vec<_>>>().unwrap();
    assert!(files(&folder, FRAMES).is_empty());
    let listed = threads.block_on(archive.list(&every_call())).unwrap();
    assert!(listed.damaged.is_empty() && listed.manifests[0].deleted);
}

#[tokio::test]
async fn a_deletion_that_was_cut_short_is_finished_although_its_tombstone_is_damaged() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    upload(&archive, 0..6).await;
    let manifest = &files(&folder, MANIFESTS)[0];
    fs::write(manifest, "torn").unwrap();
    fs::write(manifest.with_file_name(TOMBSTONE), "torn").unwrap();
    let ArchivedTakes { manifests, damaged, .. } = archive.list(&every_call()).await.unwrap();
    assert!(damaged.is_empty() && matches!(&manifests[..], [it] if it.deleted));
    assert!(files(&folder, FRAMES).is_empty());
}

#[tokio::test]
async fn a_folder_that_ignores_letter_case_gives_no_call_the_takes_of_another() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    upload(&archive, 0..3).await;
    let (mut other, own) = (key(), key().call.to_string());
    other.call = own.to_uppercase().parse().unwrap();
    for kind in [FRAMES, MANIFESTS] {
        let link = folder.path().join(kind).join(other.call.as_str());
        std::os::unix::fs::symlink(&own, link).unwrap();
    }
    let request = ListRequest::new(ListSource::Archive, Some(other.call.clone()));
    let listed = archive.list(&request).await.unwrap();
    assert!(listed.damaged.is_empty() && listed.manifests.is_empty());
    archive.erase(&Manifest::tombstone(other)).await.unwrap();
    assert_eq!(check(&archive).await.unwrap(), (0..3).into());
}

#[tokio::test(start_paused = true)]
async fn a_large_upload_soon_fails_if_its_bucket_is_silent_and_goes_on_if_that_is_slow() {
    let (path, long) = (Path::from("large"), Duration::from_secs(300));
    let (object, began) = (|| vec![0; 20 << 20].into(), tokio::time::Instant::now());
    assert!(slow_bucket(long, long).put(&path, object()).await.is_err());
    assert!(began.elapsed() <= Duration::from_secs(41), "{:?}", began.elapsed());
    slow_bucket(long, Duration::ZERO).put(&path, object()).await.unwrap();
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is slow to fail")]
async fn known_issue_a_request_to_a_silent_bucket_waits_for_half_a_minute() {
    let (long, began) = (Duration::from_secs(300), tokio::time::Instant::now());
    assert!(slow_bucket(long, long).get(&path_of(0..6)).await.is_err());
    assert!(began.elapsed() <= Duration::from_secs(11), "it is slow to fail");
}
