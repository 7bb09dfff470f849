//! Records at their limits, and records that are damaged.

use panorelay_control::{ClosedBy, MAX_ENDS, MAX_SHARES, Share, room};
use panorelay_node::keys::signed_part;
use panorelay_node::store::StoreServer;
use panorelay_proto::access::Withdrawal;
use panorelay_proto::decisions::{Decision, Decisions, MAX_RULED};
use panorelay_proto::room::ParticipantId;
use panorelay_proto::unit::TakeId;
use panorelay_relay::{ACTIVE_ROOMS, room_key};
use panorelay_store::{MAX_REQUEST_BYTES, Op};
use serde_json::json;
use tempfile::TempDir;

use super::*;
use crate::rooms;

fn nodes() -> ((StoreServer, TempDir), [Directory; 2]) {
    let folder = TempDir::new().unwrap();
    let server = StoreServer::start(folder.path()).unwrap();
    let nodes = [(); 2].map(|()| {
        let keys = Arc::new(Keys::parse(&Keys::generate()).unwrap());
        Directory::open(StoreClient::local(folder.path(), || ()).unwrap(), keys, None).unwrap()
    });
    ((server, folder), nodes)
}

/// A name that takes the most bytes in JSON.
fn viewer(number: usize) -> String {
    format!("{number:04}{}", "\u{1}".repeat(96))
}

async fn change(node: &Directory, name: &CallName, change: impl Fn(&mut Call)) {
    let change = |call: &mut Call| {
        change(call);
        io::Result::Ok(())
    };
    node.update_or_add(name, change).await.unwrap();
}

async fn end_room(node: &Directory, name: &CallName) {
    let end =
        Decisions::default().deciding(Decision::End, (ParticipantId::OWNER, None), u64::MAX / 4);
    stored::write(&node.store, stored::put(room_key(name.as_str()), &end)).await.unwrap();
    stored::write(&node.store, Op::Put(format!("{ACTIVE_ROOMS}{name}"), Vec::new())).await.unwrap();
}

#[tokio::test]
async fn a_record_at_all_its_limits_is_stored_followed_and_closed() {
    let name: CallName = "n".repeat(64).parse().unwrap();
    for revokes_viewers in [true, false] {
        let (_catalog, [node, other]) = nodes();
        other.sync().await.unwrap();
        let (now, recording) = (node.keys.now(), TakeId(node.keys.now().ms()));
        let fill = |call: &mut Call| {
            let ranks = recording.0..=recording.0;
            let token = node.keys.issue_share((&name, recording), ranks.clone(), now.secs(), true);
            let (id, token) = (|number| format!("{number:020}"), signed_part(&token).to_owned());
            let share =
                Share { id: id(0), recording, ranks: Some(ranks), token, expires_s: now.secs() };
            (call.is_only_shared, call.ends_ms) = (false, vec![now; MAX_ENDS]);
            call.shares = vec![share; MAX_SHARES];
            call.changed_by = vec![id(0); 32].into();
            (call.title, call.guide_token, call.viewer_token) =
                (viewer(0).repeat(2), id(0).repeat(15), id(0).repeat(15));
            for number in 0..MAX_RULED + MAX_SHARES {
                if revokes_viewers {
                    call.rules.revoked_viewers.insert(viewer(number));
                } else {
                    call.rules.withdraw(&id(number), Withdrawal::Replaced);
                    call.revoked_shares.insert(id(number));
                }
            }
        };
        // Each viewer who is let in again leaves a version.
        let earlier = || (10_000..11_000).map(viewer);
        change(&node, &name, |call| call.is_only_shared = false).await;
        change(&node, &name, |call| earlier().for_each(|it| call.rules.revoked_viewers.insert(it)))
            .await;
        change(&node, &name, |call| {
            earlier().for_each(|it| call.rules.revoked_viewers.remove(&it))
        })
        .await;
        change(&node, &name, fill).await;
        end_room(&node, &name).await;
        rooms::read_one(&node, &name).await.unwrap();
        other.sync().await.unwrap();
        let mut call = Call::clone(&other.cached(&name).unwrap());
        assert_eq!(
            (call.closed_by(), call.rules.count()),
            (Some(ClosedBy::Owner), MAX_RULED + MAX_SHARES)
        );
        room::open(&mut call, u64::MAX, now);
        assert_eq!(call.ends_ms.len(), MAX_ENDS);
    }
}

#[tokio::test]
async fn a_record_that_whole_names_have_filled_keeps_its_revocations_and_is_closed() {
    let (_catalog, [node, _]) = nodes();
    let (name, viewers) = ("hall".parse().unwrap(), Vec::from_iter((0..899).map(viewer)));
    let record = json!({ "version": 1, "rules": { "revoked_viewers": viewers } });
    assert!(record.to_string().len() > MAX_REQUEST_BYTES / 2 - 1000);
    stored::write(&node.store, stored::put("calls/hall", &record)).await.unwrap();
    end_room(&node, &name).await;
    rooms::read_one(&node, &name).await.unwrap();
    change(&node, &name, |call| call.rules.revoked_viewers.remove(&viewers[0])).await;
    let stored = stored::get(&node.store, "calls/hall").await.unwrap();
    let call: Call = stored::value(stored.as_ref()).unwrap().unwrap();
    let revoked =
        Vec::from_iter(viewers.iter().filter(|it| call.rules.revoked_viewers.contains(it)));
    assert!(revoked.into_iter().eq(&viewers[1..]) && call.closure.is_some());
}

#[tokio::test]
async fn a_damaged_record_or_room_keeps_no_other_call_from_closing_and_follows_once_it_is_mended() {
    let (_catalog, [node, _]) = nodes();
    let names = ["a", "b", "c"].map(|it| it.parse().unwrap());
    for name in &names {
        change(&node, name, |call| call.is_only_shared = false).await;
        end_room(&node, name).await;
    }
    for key in ["calls/a".into(), room_key("b")] {
        stored::write(&node.store, Op::Put(key, b"?".into())).await.unwrap();
    }
    let closed = || names.each_ref().map(|it| node.cached(it).unwrap().closure.is_some());
    let mut progress = rooms::Progress::default();
    rooms::read_changed(&node, &mut progress).await.unwrap();
    assert_eq!(closed(), [false, false, true]);
    assert!(rooms::read_one(&node, &names[0]).await.is_err());

    stored::write(&node.store, stored::put("calls/a", &*node.cached(&names[0]).unwrap()))
        .await
        .unwrap();
    rooms::read_changed(&node, &mut progress).await.unwrap();
    assert_eq!(closed(), [true, false, true]);
}
