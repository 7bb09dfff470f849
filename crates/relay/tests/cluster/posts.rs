//! Messages: who reads them, and that each comes once and in order while relays fail.

use std::collections::BTreeMap;

use panorelay_client::viewer::RoomEvent;
use panorelay_proto::member::RelayId;
use panorelay_proto::placement::router_shard;
use panorelay_proto::post::{Content, Draft, OwnerAnswer, Post, PostRefusal, Readers};
use panorelay_proto::room::{Ruling, Turn};
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::TimeDelta;

use crate::calls::{ingest, running};
use crate::decisions::stop_camera;
use crate::locks::not_homes;
use crate::room::{act, join, room, watched};
use crate::world::{World, take};

fn draft(text: &str, to: Readers) -> Draft {
    Draft { text: text.into(), to, asker: None }
}

fn say(world: &mut World, node: usize, text: &str, to: Readers) {
    act(world, node, |viewer, now, _| viewer.say(now, draft(text, to).to_json()));
}

/// The texts of the messages that a viewer has read.
fn read(world: &World, node: usize) -> Vec<String> {
    let text = |(_, event): &(_, RoomEvent)| match event {
        RoomEvent::Post(json) => match Post::from_json(json).expect("it is a post").content {
            Content::Message { draft, .. } => Some(draft.text),
            Content::Note { .. } => None,
        },
        _ => None,
    };
    watched(world, node).signals.iter().filter_map(text).collect()
}

/// What has become of each of a viewer's messages: "sent", or the code of its failure.
fn outcomes(world: &World, node: usize) -> Vec<&str> {
    let outcomes = watched(world, node).signals.iter().filter_map(|(_, event)| match event {
        RoomEvent::Said(failure) => Some(failure.as_deref().unwrap_or("sent")),
        _ => None,
    });
    outcomes.collect()
}

fn say_and_wait(world: &mut World, node: usize, text: &str, to: Readers) -> String {
    let before = outcomes(world, node).len();
    say(world, node, text, to);
    let deadline = world.now() + TimeDelta::secs(11.0);
    while outcomes(world, node).len() == before {
        assert!(world.now() < deadline, "the sender of {text:?} is told nothing");
        world.run(20);
    }
    outcomes(world, node)[before].to_owned()
}

pub fn ask_as_owner(
    world: &mut World,
    relay: RelayId,
    written: Option<(Turn, Content)>,
) -> OwnerAnswer {
    let hall = "hall".parse().unwrap();
    let (router, mut shard_number) = (router_shard(&hall, &world.members[relay.0 as usize]), 0);
    let mut answer = OwnerAnswer::Pending;
    world.each_shard(relay, |now, shard, net| {
        if shard_number == router {
            answer = shard.post(now, (&hall, written.clone()), net);
        }
        shard_number += 1;
    });
    answer
}

#[test]
fn everyone_reads_a_message_and_only_guides_a_question_even_if_they_come_later() {
    let mut world = running(3, 1000.0, 0);
    let people = [("guide", "gus"), ("speaker", "ann"), ("listener", "lea")];
    let [gus, ann, lea] = people.map(|(role, name)| join(&mut world, role, name));
    world.run(2500);
    assert_eq!(say_and_wait(&mut world, lea, "hello", Readers::Everyone), "sent");
    assert_eq!(say_and_wait(&mut world, lea, "why?", Readers::Guide), "sent");
    let [late, late_guide] =
        [("listener", "lou"), ("guide", "gil")].map(|it| join(&mut world, it.0, it.1));
    world.run(2500);
    for node in [gus, lea, late_guide] {
        assert_eq!(read(&world, node), ["hello", "why?"]);
    }
    for node in [ann, late] {
        assert_eq!(read(&world, node), ["hello"]);
    }
}

#[test]
fn a_message_is_refused_if_it_is_too_long_too_soon_or_from_one_who_is_muted() {
    let mut world = running(3, 1000.0, 0);
    let [gus, ann] = [("guide", "gus"), ("speaker", "ann")].map(|it| join(&mut world, it.0, it.1));
    world.run(2500);
    assert_eq!(say_and_wait(&mut world, ann, &"x".repeat(501), Readers::Everyone), "too_long");
    let burst = [(); 7].map(|()| say_and_wait(&mut world, ann, "a", Readers::Everyone));
    assert_eq!(burst, ["sent", "sent", "sent", "sent", "sent", "too_fast", "too_fast"]);
    let id = room(&world, ann).you;
    act(&mut world, gus, |viewer, _, net| viewer.rule(id, Ruling::Muted, net));
    world.run(4000);
    assert_eq!(say_and_wait(&mut world, ann, "b", Readers::Guide), "muted");
    act(&mut world, gus, |viewer, _, net| viewer.rule(id, Ruling::Removed, net));
    world.run(1500);
    assert_eq!(say_and_wait(&mut world, gus, "she has gone", Readers::Everyone), "sent");
    assert_eq!(say_and_wait(&mut world, ann, "c", Readers::Everyone), "unconfirmed");
    assert_eq!(read(&world, gus), ["a", "a", "a", "a", "a", "she has gone"]);
    assert_eq!(read(&world, ann), ["a"; 5]);
}

#[test]
fn whoever_comes_after_a_lock_is_lifted_reads_nothing_from_before() {
    let mut world = running(3, 1000.0, 0);
    let gus = join(&mut world, "guide", "gus");
    world.run(2500);
    act(&mut world, gus, |viewer, _, net| viewer.lock(true, net));
    world.run(1500);
    assert_eq!(say_and_wait(&mut world, gus, "private", Readers::Everyone), "sent");
    world.run(100);
    act(&mut world, gus, |viewer, _, net| viewer.lock(false, net));
    world.run(1500);
    assert_eq!(say_and_wait(&mut world, gus, "public", Readers::Everyone), "sent");
    let lea = join(&mut world, "listener", "lea");
    world.run(2500);
    assert_eq!(read(&world, lea), ["public"]);
}

#[test]
fn the_owner_writes_and_reads_at_the_ingest_and_a_repeat_is_read_once() {
    let mut world = running(4, 1000.0, 0);
    let lea = join(&mut world, "listener", "lea");
    world.run(2500);
    let home = ingest(&world);
    let content = Content::Message {
        name: "Site".into(),
        leads: true,
        draft: draft("hi", Readers::Everyone),
    };
    let written = Some((Turn(7, 1), content));
    let other = RelayId((home.0 + 1) % 4);
    ask_as_owner(&mut world, other, written.clone());
    world.run(300);
    assert_eq!(ask_as_owner(&mut world, other, written.clone()), OwnerAnswer::Elsewhere(home));
    assert_eq!(ask_as_owner(&mut world, home, written.clone()), OwnerAnswer::Pending);
    world.run(300);
    assert!(
        matches!(ask_as_owner(&mut world, home, written), OwnerAnswer::Posts(it) if it.len() == 1)
    );
    say_and_wait(&mut world, lea, "why?", Readers::Guide);
    world.run(300);
    assert!(
        matches!(ask_as_owner(&mut world, home, None), OwnerAnswer::Posts(it) if it.len() == 2)
    );
    assert_eq!(read(&world, lea), ["hi", "why?"]);
}

fn write(world: &mut World, home: RelayId, nth: u32) {
    let draft = draft(&nth.to_string(), Readers::Everyone);
    let content = Content::Message { name: "Site".into(), leads: true, draft };
    let is_confirmed = (0..20).any(|_| {
        world.run(100);
        let answer = ask_as_owner(world, home, Some((Turn(nth, 1), content.clone())));
        matches!(answer, OwnerAnswer::Posts(_))
    });
    assert!(is_confirmed, "message {nth}");
}

#[test]
fn messages_last_their_ten_minutes_in_a_call_that_is_empty_meanwhile() {
    let holders = |world: &mut World| {
        let mut count = 0;
        for relay in (0..4).map(RelayId) {
            world.each_shard(relay, |_, shard, _| {
                count += shard.kept_messages(&"hall".parse().unwrap()).messages.len();
            });
        }
        count
    };
    for returns in [true, false] {
        let mut world = running(4, 1000.0, 0);
        let home = ingest(&world);
        write(&mut world, home, 1);
        stop_camera(&mut world);
        world.run(300_000);
        world.keys.date_s.fetch_add(300, std::sync::atomic::Ordering::Relaxed);
        assert!(holders(&mut world) >= 2, "the message is gone");
        if returns {
            world.add_camera(0, take(2));
            let lea = join(&mut world, "listener", "lea");
            world.run(5000);
            assert_eq!(read(&world, lea), ["1"]);
            stop_camera(&mut world);
        }
        world.run(305_000);
        assert_eq!(holders(&mut world), 0);
    }
}

/// The owner writes three messages, and a fourth once a partition has moved the camera to relays that lack those.
/// Returns the new first home, and a viewer who has come since.
fn write_across_a_partition() -> (World, RelayId, usize) {
    let mut world = running(4, 1000.0, 0);
    let (old, others) = (ingest(&world), not_homes(&world));
    let stays = world.add_viewer(old.0 as usize);
    world.run(2500);
    (1..=3).for_each(|nth| write(&mut world, old, nth));
    world.island = (0..4).map(RelayId).filter(|it| !others.contains(it)).collect();
    // It keeps the call, and so its board, at the old homes.
    world.islander = Some(stays);
    world.run(4000);
    let is_first_home =
        |it: &RelayId| matches!(ask_as_owner(&mut world, *it, None), OwnerAnswer::Posts(_));
    let new = others.into_iter().find(is_first_home).expect("the camera has moved");
    write(&mut world, new, 4);
    let lea = join(&mut world, "listener", "lea");
    world.run(4000);
    assert_eq!(read(&world, lea), ["4"], "the partition has hidden nothing");
    (world, new, lea)
}

fn end_partition(world: &mut World) {
    (world.island, world.islander) = Default::default();
    world.run(10_000);
}

#[test]
fn the_owners_messages_are_kept_in_order_although_a_new_first_home_lacked_some() {
    let (mut world, ..) = write_across_a_partition();
    end_partition(&mut world);
    let lou = join(&mut world, "listener", "lou");
    world.run(2500);
    assert_eq!(read(&world, lou), ["1", "2", "3", "4"]);
    let home = ingest(&world);
    let OwnerAnswer::Posts(kept) = ask_as_owner(&mut world, home, None) else { panic!("no posts") };
    assert_eq!(Vec::from_iter(kept.iter().map(|it| it.turn.0)), [1, 2, 3, 4]);
}

#[test]
#[should_panic(expected = "they come out of order")]
fn known_issue_a_viewer_reads_the_owners_earlier_messages_after_a_partition() {
    let (mut world, _, lea) = write_across_a_partition();
    end_partition(&mut world);
    let mut texts = read(&world, lea);
    let is_in_order = texts.is_sorted();
    texts.sort();
    assert_eq!(texts, ["1", "2", "3", "4"]);
    assert!(is_in_order, "they come out of order");
}

#[test]
fn all_relays_but_any_one_have_every_message_although_a_new_first_home_lacks_some() {
    let (mut world, ..) = write_across_a_partition();
    for silent in 0..4 {
        let mut pages = std::collections::BTreeSet::new();
        for relay in (0..4).filter(|&it| it != silent) {
            world.each_shard(RelayId(relay), |_, shard, _| {
                let kept = shard.kept_messages(&"hall".parse().unwrap());
                pages.extend(kept.messages.iter().map(|it| it.0.turn.0));
            });
        }
        assert_eq!(Vec::from_iter(pages), [1, 2, 3, 4], "without relay {silent}");
    }
}

#[test]
fn relays_remember_for_ten_minutes_that_a_dead_home_had_a_part_in_the_call() {
    let mut world = running(4, 1000.0, 0);
    let dead = ingest(&world);
    world.run(2000);
    world.kill(dead);
    for (wait_ms, is_remembered) in [(590_000, true), (60_000, false)] {
        world.run(wait_ms);
        let mut is_met = false;
        for relay in (0..4).map(RelayId).filter(|&it| it != dead) {
            world.each_shard(relay, |_, shard, _| {
                is_met |= shard.kept_messages(&"hall".parse().unwrap()).met.contains(&dead);
            });
        }
        assert_eq!(is_met, is_remembered);
    }
}

#[test]
fn only_the_latest_news_of_a_note_on_the_live_take_is_kept() {
    let mut world = running(3, 1000.0, 0);
    let home = ingest(&world);
    let mut tell = |page, take, version| {
        let (id, take, note) = (String::new(), TakeId(take), "words".into());
        let news = Content::Note { id, version, take, made_ms: 0, note };
        let answer = ask_as_owner(&mut world, home, Some((Turn(page, 1), news)));
        world.run(300);
        answer
    };
    assert_eq!(tell(1, 9, 1), OwnerAnswer::Refused(PostRefusal::NotLive));
    for (page, version) in [(2, 1), (3, 3), (4, 2)] {
        tell(page, 1, version);
    }
    let OwnerAnswer::Posts(kept) = ask_as_owner(&mut world, home, None) else { panic!("no posts") };
    assert!(
        matches!(kept[..], [Post { content: Content::Note { version: 3, .. }, .. }]),
        "{kept:?}"
    );
}

#[test]
fn a_call_that_is_too_busy_for_more_notes_still_hears_of_a_deletion() {
    let mut world = running(3, 1000.0, 0);
    let home = ingest(&world);
    let mut tell = |page, id: u32, note: Option<String>| {
        let version = if note.is_some() { 1 } else { u64::MAX };
        let (id, take, note) = (id.to_string(), TakeId(1), note.into());
        let news = Content::Note { id, version, take, made_ms: 0, note };
        ask_as_owner(&mut world, home, Some((Turn(page, 1), news)))
    };
    let busy = OwnerAnswer::Refused(PostRefusal::Busy);
    assert!((1..100).any(|nth| tell(nth, nth, Some("x".repeat(1000))) == busy));
    assert_ne!(tell(101, 1, None), busy);
    assert_eq!(tell(102, 500, None), busy);
}

#[test]
fn a_lone_home_confirms_a_message_only_if_the_cluster_has_no_other_relay() {
    for (relays, outcome) in [(1, "sent"), (2, "unconfirmed")] {
        let mut world = running(relays, 1000.0, 0);
        let (home, lea) = (ingest(&world), join(&mut world, "listener", "lea"));
        world.run(2500);
        let other = (0..relays).map(RelayId).find(|&it| it != home);
        other.into_iter().for_each(|it| world.kill(it));
        world.run(30_000);
        assert_eq!(say_and_wait(&mut world, lea, "hello", Readers::Everyone), outcome);
        world.run(500);
        assert_eq!(read(&world, lea), ["hello"]);
        other.into_iter().for_each(|it| world.start(it, &world.members.clone().into()));
        world.run(30_000);
        assert_eq!(say_and_wait(&mut world, lea, "again", Readers::Everyone), "sent");
    }
}

#[test]
fn a_crowd_that_asks_at_once_is_answered_and_the_guide_gets_all_that_are_confirmed() {
    let mut world = running(4, 10_000.0, 0);
    let gus = join(&mut world, "guide", "gus");
    let crowd = Vec::from_iter((0..300).map(|nth| join(&mut world, "listener", &nth.to_string())));
    world.run(4000);
    let question = "Why? ".repeat(80);
    crowd
        .iter()
        .for_each(|&node| say(&mut world, node, &format!("{node} {question}"), Readers::Guide));
    world.run(25);
    world.kill(ingest(&world));
    world.run(25_000);
    let count = |outcome| crowd.iter().filter(|&&node| outcomes(&world, node) == [outcome]).count();
    assert!(count("sent") >= 40 && count("busy") >= 150, "{} {}", count("sent"), count("busy"));
    assert_eq!(count("sent") + count("busy"), crowd.len());
    let asked = read(&world, gus);
    for &node in &crowd {
        let copies = asked.iter().filter(|it| it.starts_with(&format!("{node} "))).count();
        assert!(
            copies == 1 || copies == 0 && outcomes(&world, node) == ["busy"],
            "{node}: {copies}"
        );
        assert_eq!(read(&world, node).len(), copies, "{node} has read another's question");
    }
}

#[test]
fn in_a_tour_only_guides_write_to_everyone() {
    let mut world = running(3, 1000.0, 45);
    let people = [("guide", "gus"), ("listener", "lea"), ("listener", "lou")];
    let [gus, lea, lou] = people.map(|(role, name)| join(&mut world, role, name));
    world.run(2500);
    assert_eq!(say_and_wait(&mut world, lea, "hello", Readers::Everyone), "tour");
    assert_eq!(say_and_wait(&mut world, lea, "why?", Readers::Guide), "sent");
    assert_eq!(say_and_wait(&mut world, gus, "because", Readers::Everyone), "sent");
    world.run(500);
    assert_eq!(read(&world, gus), ["why?", "because"]);
    assert_eq!(read(&world, lou), ["because"]);
}

/// Five people write while relays die, are cut off and return. Returns how many messages were confirmed.
fn trial(seed: u64) -> usize {
    let mut random = fastrand::Rng::with_seed(seed);
    let relays = random.u32(3..=6);
    let mut world = running(relays, 1000.0, 0);
    let people = ["ann", "bob", "cat", "dan", "eve"].map(|name| join(&mut world, "speaker", name));
    world.run(2500);
    let mut sent: BTreeMap<usize, usize> = BTreeMap::new();
    for _ in 0..3 {
        let (victim, is_killed) = (RelayId(random.u32(..relays)), random.bool());
        let (fails_at, returns_at) = (random.u32(..100), random.u32(150..300));
        for step in 0..400 {
            match (step, is_killed) {
                (_, true) if step == fails_at => world.kill(victim),
                (_, false) if step == fails_at => world.isolated = Some(victim),
                (_, true) if step == returns_at => {
                    world.start(victim, &world.members.clone().into())
                }
                (_, false) if step == returns_at => world.isolated = None,
                _ => {}
            }
            for node in people {
                let count = sent.entry(node).or_default();
                let is_eager =
                    step + 3 >= fails_at && step <= fails_at + 1 || random.u32(..150) == 0;
                if is_eager && *count == outcomes(&world, node).len() {
                    say(&mut world, node, &format!("{node} {count}"), Readers::Everyone);
                    *count += 1;
                }
            }
            world.run(20);
        }
    }
    world.run(12_000);
    let mut confirmed = 0;
    for (&sender, &count) in &sent {
        let outcomes = outcomes(&world, sender);
        assert_eq!(outcomes.len(), count, "seed {seed}: a sender was told nothing");
        let due = Vec::from_iter((0..count).filter(|&nth| outcomes[nth] == "sent"));
        confirmed += due.len();
        for reader in people {
            let texts = read(&world, reader);
            let own = texts.iter().filter_map(|it| it.strip_prefix(&format!("{sender} ")));
            let got = Vec::from_iter(own.map(|it| it.parse::<usize>().unwrap()));
            assert!(got.is_sorted_by(|one, next| one < next), "seed {seed}: {got:?}");
            assert!(due.iter().all(|it| got.contains(it)), "seed {seed}: {got:?} of {due:?}");
            let may_come = |&nth: &usize| ["sent", "unconfirmed"].contains(&outcomes[nth]);
            assert!(got.iter().all(may_come), "seed {seed}: {got:?} after {outcomes:?}");
        }
    }
    confirmed
}

#[test]
fn a_confirmed_message_reaches_everyone_once_and_in_order_whichever_relays_fail() {
    let trials = std::env::var("TRIALS").map_or(20, |it| it.parse().unwrap());
    for seed in 0..trials {
        assert!(trial(seed) >= 25, "seed {seed}: few messages were confirmed");
    }
}

#[test]
fn an_owners_post_on_the_page_of_another_is_not_taken_for_its_repeat() {
    let mut world = running(3, 1000.0, 0);
    let home = ingest(&world);
    let mut tell = |number, text| {
        let draft = draft(text, Readers::Everyone);
        let content = Content::Message { name: String::new(), leads: true, draft };
        let answer = ask_as_owner(&mut world, home, Some((Turn(7, number), content)));
        world.run(300);
        answer
    };
    tell(50, "first");
    assert_eq!([49, 51].map(|it| tell(it, "other")), [OwnerAnswer::Taken, OwnerAnswer::Taken]);
    assert!(matches!(tell(50, "first"), OwnerAnswer::Posts(it) if it.len() == 1));
}

#[test]
#[should_panic(expected = "it lacks the first")]
fn known_issue_a_newcomer_is_sent_only_the_latest_of_many_long_messages() {
    let mut world = running(2, 1000.0, 0);
    for nth in 1..=560 {
        let draft = draft(&format!("{nth} {}", "x".repeat(480)), Readers::Everyone);
        let content = Content::Message { name: "Site".into(), leads: true, draft };
        let home = ingest(&world);
        let answer = ask_as_owner(&mut world, home, Some((Turn(nth, 1), content)));
        assert!(!matches!(answer, OwnerAnswer::Refused(_)), "{answer:?}");
        world.run(850);
    }
    let lea = join(&mut world, "listener", "lea");
    world.run(5000);
    assert!(read(&world, lea)[0].starts_with("1 "), "it lacks the first");
}

#[test]
fn whoever_has_just_written_can_write_again_once_all_relays_have_restarted() {
    for relays in [1, 3] {
        let mut world = running(relays, 1000.0, 0);
        let ann = join(&mut world, "speaker", "ann");
        world.run(100_000);
        assert_eq!(say_and_wait(&mut world, ann, "before", Readers::Everyone), "sent");
        world.run(500);
        crate::decisions::restart(&mut world, &Vec::from_iter(0..relays));
        assert_eq!(say_and_wait(&mut world, ann, "after", Readers::Everyone), "sent");
        world.run(1000);
        assert_eq!(read(&world, ann), ["before", "after"]);
    }
}
