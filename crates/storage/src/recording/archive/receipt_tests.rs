//! What a holder may drop on the receipt of another that has read a bucket's objects back.

use object_store::memory::InMemory;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::FrameSet;
use serde_json::{Value, json};

use super::layout::Folders;
use super::tests::{filler, upload};
use super::{Archive, ArchiveUser};
use crate::recording::tests::{frame, key};

/// A bucket as its second holder has it, once the first has read two objects back.
async fn read_back_once() -> Archive {
    let bucket = Archive::new(InMemory::new(), None);
    let [first, second] = [0, 1].map(|relay| {
        let user = ArchiveUser {
            relay: RelayId(relay),
            recordings: None,
            trusts_folder: false,
            says_apart: true,
        };
        bucket.clone().used_by(user).unwrap()
    });
    upload(&first, 0..3).await;
    upload(&first, 3..6).await;
    assert_eq!(droppable(&first).await, (0..6).into());
    second.survey().await.unwrap();
    second
}

async fn droppable(archive: &Archive) -> FrameSet {
    archive.check(&key(), &(0..6).into(), |number| Some(frame(number))).await.unwrap()
}

#[tokio::test]
async fn only_a_fresh_receipt_of_the_same_archive_spares_the_download() {
    let in_a_minute = panorelay_transport::clock::calendar_ms() + 60_000;
    for (field, value, dropped) in [
        ("unknown", json!(0), 0..6),
        ("read_ms", json!(in_a_minute - 120_000), 3..6),
        ("read_ms", json!(in_a_minute + 3_600_000), 3..6),
        ("identity", json!("another"), 3..6),
        ("objects", json!("damaged"), 3..6),
    ] {
        let (archive, folders) = (read_back_once().await, Folders::of(&key()));
        // Only a download can notice this.
        archive.put(&folders.object(&(0..3)).path, "torn".into()).await.unwrap();
        let receipt = archive.get(&folders.receipt()).await.unwrap().unwrap();
        let mut receipt: Value = serde_json::from_slice(&receipt).unwrap();
        receipt[field] = value;
        archive.put(&folders.receipt(), receipt.to_string().into()).await.unwrap();
        assert_eq!(droppable(&archive).await, dropped.into(), "{field}");
    }
}

#[tokio::test]
async fn a_holder_whose_frame_is_not_that_of_the_receipt_keeps_it_and_says_so() {
    let archive = read_back_once().await;
    let own = |number| Some(if number == 4 { filler(4, 9) } else { frame(number) });
    let same = archive.check(&key(), &(0..6).into(), own).await.unwrap();
    assert_eq!(same, [0, 1, 2, 3, 5].into_iter().collect());
    assert_eq!(archive.find(&key()).await.unwrap().unwrap().archived.differing, (4..5).into());
}
