//! New clusters, upgrades, and stores that are lost or restored.

use panorelay_catalog::{CatalogError, Event, Scope, State};
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, Manifest};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_store::Op;

use crate::cluster::{Cluster, manifest};

#[test]
fn a_new_cluster_is_ready_in_well_under_a_second() {
    for (relays, seconds) in [(1, 0.1), (3, 0.1), (150, 0.4)] {
        let mut cluster = Cluster::unstarted(&"a".repeat(relays), false);
        cluster.run(seconds);
        assert_eq!(cluster.status().state, State::Ready, "{relays} relays");
    }
}

#[test]
fn a_new_cluster_does_without_a_listed_relay_that_never_starts() {
    let mut cluster = Cluster::unstarted("aaa", false);
    cluster.kill(2);
    let take = cluster.record("hall", [0, 1]);
    cluster.run(2.0);
    assert_eq!(cluster.holders(0, &take), [0, 1]);
}

#[test]
fn after_a_loss_reads_wait_for_every_remembered_relay_and_saving_does_not() {
    let mut cluster = Cluster::new("aaaa");
    let take = cluster.record("hall", [0, 1]);
    [0, 1].into_iter().for_each(|relay| cluster.kill(relay));
    cluster.run(1.0);
    cluster.lose_store();
    for relay in [2, 3] {
        cluster.restart(relay);
        cluster.relays[relay].catalog.set_members(&cluster.members[2..]);
    }
    cluster.run(10.0);
    cluster.record("yard", [2, 3]);
    let awaited = CatalogError::Rebuilding(vec![RelayId(0), RelayId(1)]);
    assert_eq!(cluster.page(2, Scope::All, None), Err(awaited));

    cluster.restart(0);
    cluster.remove_relay(1);
    cluster.run(1.0);
    assert_eq!(cluster.find(2, &take).manifest.saved, (0..30).into());
    assert_eq!(cluster.status().doubt, None);
}

#[test]
fn reads_fail_after_a_rebuild_without_two_disks_until_their_loss_is_accepted() {
    let mut cluster = Cluster::new("aaaa");
    let hall = cluster.record("hall", [0, 1]);
    cluster.lose_store();
    cluster.wipe(0);
    cluster.kill(1);
    cluster.run(2.0);
    cluster.remove_relay(1);
    cluster.run(1.0);
    let mut later = Manifest { began_ms: Some(cluster.now.0 as u64 / 1000), ..manifest("yard", 1) };
    cluster.save(&mut later, 0..9, [2, 3]);
    cluster.run(1.0);
    // A call whose takes all began after the rebuild may have had earlier ones.
    let scopes = [Scope::Call(hall.call), Scope::Call(later.call)];
    for scope in scopes.clone() {
        let doubt = cluster.page(2, scope, None).unwrap().doubt.expect("the read succeeds");
        assert!(doubt.contains("relays 0, 1") && doubt.contains("catalog accept-loss"), "{doubt}");
    }
    cluster.accept_losses();
    assert_eq!(scopes.map(|it| cluster.page(2, it, None).unwrap().doubt), [None, None]);
}

#[test]
fn an_unended_take_is_doubted_after_a_rebuild_on_two_new_disks_until_an_operator_accepts_that() {
    let mut cluster = Cluster::new("aaa");
    let mut take = manifest("hall", 1);
    cluster.save(&mut take, 0..9, [1, 2]);
    cluster.run(1.0);
    cluster.save(&mut take, 9..30, [0, 1]);
    cluster.run(1.0);
    cluster.lose_store();
    (0..2).for_each(|relay| cluster.wipe(relay));
    cluster.run(5.0);
    let doubt = cluster.page(2, Scope::All, None).unwrap().doubt;
    assert!(doubt.expect("the read is short, and succeeds").contains("catalog accept-loss"));
    cluster.accept_losses();
    cluster.run(5.0);
    assert_eq!(cluster.page(2, Scope::All, None).unwrap().doubt, None);
}

/// Takes a backup, records a take, and restores the backup with no operator's rebuild.
fn restore_after(meanwhile: impl FnOnce(&mut Cluster), afterwards: impl FnOnce(&mut Cluster)) {
    let mut cluster = Cluster::new("aaa");
    let backup = cluster.store.clone();
    let take = cluster.record("hall", [0, 1]);
    meanwhile(&mut cluster);
    cluster.run(2.0);
    cluster.store = backup;
    afterwards(&mut cluster);
    assert!(matches!(cluster.page(2, Scope::All, None), Err(CatalogError::Rebuilding(_))));
    [0, 1].into_iter().for_each(|relay| cluster.kill(relay));
    cluster.run(2.0);
    assert_eq!(cluster.status().awaited.len(), 2);
    [0, 1].into_iter().for_each(|relay| cluster.restart(relay));
    cluster.run(1.0);
    assert_eq!(cluster.find(2, &take).manifest.saved, (0..30).into());
}

#[test]
fn a_restore_is_noticed_by_a_relay_that_runs() {
    restore_after(|_| {}, |_| {});
}

#[test]
fn a_restore_is_noticed_by_a_relay_that_was_stopped_for_it() {
    restore_after(|_| {}, |cluster| cluster.restart(2));
}

#[test]
fn a_restore_is_noticed_although_the_stores_revision_was_raised() {
    restore_after(
        |_| {},
        |cluster| {
            (0..999).for_each(|_| drop(cluster.store.transact(&[Op::Put("x".into(), vec![])])))
        },
    );
}

#[test]
fn a_backup_from_before_the_last_rebuild_is_noticed() {
    restore_after(Cluster::rebuild, |_| {});
}

#[test]
fn an_upgrade_owes_what_old_manifests_call_saved_and_all_else_that_can_be_decoded() {
    let mut cluster = Cluster::unstarted("aaa", false);
    let frames = FrameSet::from(0..50).union(&(100..400).into());
    let open = Manifest { saved: (0..40).into(), settled: 40, ..manifest("open", 1) };
    let mut ended = Manifest { unsaved_end: Some(400), ..open.clone() };
    ended.call = "ended".parse().unwrap();
    ended.close(400);
    let lost = Manifest { saved: (0..9).into(), doubted_end: Some(9), ..manifest("lost", 1) };
    [&open, &ended].into_iter().for_each(|take| cluster.relays[0].disk.write(take, &frames));
    cluster.relays[1].disk.write(&lost, &FrameSet::default());
    cluster.lose_store();
    (0..3).for_each(|relay| cluster.restart(relay));
    cluster.kill(0);
    cluster.run(10.0);
    assert_eq!(cluster.status().state, State::Rebuilding);

    cluster.restart(0);
    cluster.run(0.5);
    let decodable = frames.without(&(100..100 + open.take.chain_frames()).into());
    assert_eq!(cluster.find(2, &open).manifest.saved, decodable);
    assert_eq!(cluster.find(2, &ended).manifest.saved, (0..40).into());
    let lost = cluster.find(2, &lost).manifest;
    assert!(lost.saved == (0..9).into() && lost.is_end_doubted());
}

#[test]
fn a_relay_that_no_other_knew_of_adds_its_takes_to_a_catalog_that_is_ready() {
    let mut cluster = Cluster::unstarted("aaa", false);
    cluster.kill(2);
    cluster.run(3.0);
    let take = manifest("hall", 1);
    cluster.relays[2].disk.write(&take, &(0..30).into());
    cluster.restart(2);
    cluster.run(0.5);
    assert_eq!(cluster.find(0, &take).manifest.saved, (0..30).into());
    assert_eq!(cluster.status().doubt, None, "the founders' disks were taken for replacements");
}

#[test]
fn disks_that_cannot_be_read_stay_listed_and_report_to_a_rebuild_once_they_can() {
    let mut cluster = Cluster::new("aa");
    let take = cluster.record("hall", [0, 1]);
    for relay in 0..2 {
        cluster.relays[relay].disk.toggle_reads();
        cluster.restart(relay);
    }
    cluster.run(3.0);
    assert_eq!(cluster.holders(0, &take), [0, 1]);
    cluster.lose_store();
    cluster.run(3.0);
    assert!(cluster.page(0, Scope::All, None).unwrap().doubt.is_some());

    cluster.relays.iter_mut().for_each(|relay| relay.disk.toggle_reads());
    cluster.run(3.0);
    assert_eq!(cluster.find(0, &take).manifest.saved, (0..30).into());
    assert_eq!(cluster.status().doubt, None);
}

#[test]
fn a_relay_that_saw_nothing_newer_than_the_backup_lists_nothing_before_others_have_noticed() {
    let mut cluster = Cluster::new("aaa");
    cluster.kill(2);
    let backup = cluster.store.clone();
    cluster.record("hall", [0, 1]);
    cluster.run(2.0);
    cluster.store = backup;
    for (relay, delay_ms) in [(0, 2500), (1, 2500), (2, 0)] {
        cluster.relays[relay].runs_from = cluster.now + TimeDelta::ms(delay_ms);
    }
    cluster.relays[2].catalog.list(cluster.now, Scope::All, None, 9);
    cluster.run(3.0);
    assert!(matches!(&cluster.answers[..], [Event::Listed(_, Ok(it))] if it.takes.len() == 1));
}

#[test]
fn a_relay_that_has_had_one_glimpse_of_a_later_epoch_does_not_go_back_to_its_own() {
    let mut cluster = Cluster::new("a");
    let (backup, epoch) = (cluster.store.clone(), cluster.relays[0].catalog.epoch());
    cluster.rebuild();
    let glimpse = cluster.next_request(Time::NEVER).unwrap();
    cluster.carry_out(&glimpse);
    cluster.store = backup;
    cluster.run(2.0);
    assert_ne!(cluster.relays[0].catalog.epoch(), epoch);
}

#[test]
fn the_first_relay_to_be_upgraded_waits_for_those_that_its_member_list_has_as_gone() {
    let mut cluster = Cluster::unstarted("aaa", false);
    for relay in [1, 2] {
        cluster.kill(relay);
        (cluster.members[relay].draining, cluster.members[relay].capacity) = (true, Rate::ZERO);
    }
    cluster.lose_store();
    cluster.restart(0);
    cluster.run(5.0);
    assert_eq!(cluster.status().awaited, [RelayId(1), RelayId(2)].into());
}

#[test]
fn takes_that_were_archived_or_erased_since_a_backup_are_not_lost_after_its_restore() {
    let mut cluster = Cluster::unstarted("aaa", true);
    cluster.run(1.0);
    let [mut kept, deleted] = ["hall", "yard"].map(|call| cluster.record(call, [0, 1]));
    cluster.run(60.0);
    let backup = cluster.store.clone();
    cluster.end(&mut kept, 1);
    cluster.relays[0].catalog.delete(cluster.now, deleted.key(), Default::default(), None);
    cluster.run(3800.0);
    cluster.relays.iter_mut().for_each(|relay| relay.disk.takes.clear());
    cluster.store = backup;
    cluster.run(30.0);
    let status = cluster.status();
    assert!(status.is_clean(), "{status:?}");
    assert_eq!(cluster.find(0, &kept).manifest.archived.frames, (0..30).into());
}

#[test]
fn an_imported_log_owes_all_that_its_manifest_calls_saved() {
    let mut cluster = Cluster::new("aaa");
    for (relay, saved) in [(0, 60), (1, 90)] {
        let take = Manifest { saved: (0..saved).into(), ..manifest("tour", 1) };
        cluster.relays[relay].disk.write(&take, &(0..30).into());
        cluster.restart(relay);
        cluster.run(3.0);
        assert_eq!(cluster.find(2, &take).manifest.saved, take.saved);
    }
}

#[test]
fn a_relay_that_finds_a_new_catalog_ready_still_awaits_the_relays_that_it_remembers() {
    let mut cluster = Cluster::new("aaaa");
    cluster.record("hall", [0, 1]);
    cluster.run(2.0);
    (0..3).for_each(|relay| cluster.kill(relay));
    cluster.run(0.1);
    cluster.lose_store();
    cluster.wipe(3);
    cluster.relays[3].catalog.set_members(&cluster.members[3..]);
    cluster.run(4.0);
    assert_eq!(cluster.status().state, State::Ready);
    cluster.restart(2);
    cluster.relays[2].catalog.set_members(&cluster.members[2..]);
    cluster.run(4.0);
    assert_eq!(cluster.status().awaited, [RelayId(0), RelayId(1)].into());
}

#[test]
fn an_imported_log_that_cannot_be_read_fails_the_reads_that_would_leave_it_out() {
    let mut cluster = Cluster::new("aaa");
    let (hall, tour) = (cluster.record("hall", [0, 1]), manifest("tour", 1));
    cluster.relays[0].disk.write(&tour, &(0..30).into());
    cluster.relays[0].disk.toggle_reads();
    cluster.restart(0);
    let scopes = [Scope::All, Scope::Call(tour.call.clone()), Scope::Call(hall.call)];
    for doubts in [[true, true, false], [false; 3]] {
        cluster.run(3.0);
        let pages = scopes.clone().map(|scope| cluster.page(2, scope, None).unwrap());
        assert_eq!(pages.map(|page| page.doubt.is_some()), doubts);
        assert_eq!(cluster.status().doubt.is_some(), doubts[0]);
        cluster.relays[0].disk.toggle_reads();
    }
}

#[test]
fn a_folder_from_before_the_last_rebuild_begins_no_other() {
    for rebuild in [Cluster::rebuild, Cluster::lose_store] {
        let mut cluster = Cluster::new("aaaa");
        cluster.run(2.0);
        let backup = cluster.relays[0].disk.clone();
        cluster.kill(3);
        rebuild(&mut cluster);
        cluster.run(3.0);
        cluster.remove_relay(3);
        let take = cluster.record("hall", [0, 1]);
        cluster.run(3.0);
        let epoch = cluster.status().epoch;
        cluster.relays[0].disk = backup;
        cluster.restart(0);
        cluster.run(20.0);
        assert_eq!(cluster.status().epoch, epoch);
        assert_eq!(cluster.relays[0].disk.frames(&take.key()), (0..30).into());
    }
}

#[test]
fn an_unreadable_tombstone_whose_record_an_earlier_release_removed_fails_no_listing() {
    let mut cluster = Cluster::unstarted("aaa", true);
    cluster.run(10.0);
    let mut tombstone = Manifest { deleted: true, ..manifest("old", 1) };
    tombstone.archived.erased = true;
    cluster.archive.as_mut().unwrap().insert(tombstone.key(), tombstone.clone());
    // That release stored only the epoch.
    let mut adopted = cluster.store.entries().find(|it| it.key == "adopted").unwrap().value.clone();
    adopted.pop();
    cluster.store.transact(&[panorelay_store::Op::Put("adopted".into(), adopted)]).unwrap();
    cluster.relays[0].disk.write(&tombstone, &Default::default());
    cluster.relays[0].disk.toggle_reads();
    (0..3).for_each(|relay| cluster.restart(relay));
    cluster.run(20.0);
    assert_eq!(cluster.page(1, Scope::All, None).unwrap().doubt, None);
}

#[test]
fn a_backup_from_before_any_relay_had_registered_lists_nothing_before_its_rebuild() {
    let mut cluster = Cluster::unstarted("aaa", false);
    let backup = cluster.store.clone();
    cluster.run(1.0);
    cluster.rebuild();
    cluster.run(2.0);
    cluster.record("hall", [0, 1]);
    cluster.run(2.0);
    cluster.store = backup;
    for _ in 0..400 {
        cluster.relays[0].catalog.list(cluster.now, Scope::All, None, 9);
        cluster.run(0.005);
    }
    cluster.run(4.0);
    let is_whole = |it: &Event| matches!(it, Event::Listed(_, Ok(it)) if it.takes.len() == 1);
    let listed = cluster.answers.iter().filter(|it| matches!(it, Event::Listed(_, Ok(_))));
    assert!(listed.clone().count() > 0 && listed.clone().all(is_whole), "a listing is short");
}

#[test]
fn copied_folders_of_an_earlier_release_are_witnesses() {
    let mut cluster = Cluster::new("aa");
    let take = cluster.record("hall", [0, 1]);
    cluster.run(3.0);
    for relay in 0..2 {
        let disk = &mut cluster.relays[relay].disk;
        // That release's memory ends before the tally's revision, the two relays' zones, the epoch's losses,
        // the lost takes and the dated tally.
        let tail =
            [&[0, 2, 0, 0, 1, b'a', 1, 0, 1, b'a'][..], &[0xff; 9], &[1, 0], &[0; 7]].concat();
        disk.memory =
            disk.memory.strip_suffix(&tail[..]).expect("the memory has those last").into();
        disk.id.0 += 100;
    }
    cluster.store.restart();
    (0..2).for_each(|relay| cluster.restart(relay));
    cluster.run(10.0);
    assert_eq!(cluster.page(0, Scope::Call(take.call), None).unwrap().doubt, None);
}
