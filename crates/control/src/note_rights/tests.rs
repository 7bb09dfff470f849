use panorelay_proto::access::{Terms, ViewerId};
use panorelay_proto::note::Author;

use super::*;

const UNRECORDED: Places<'static> = &|_| None;

/// Those of a speaker who has been shown these takes, the last of which is live.
fn rights(shown: &[u64], call: &LiveCall) -> NoteRights {
    let shown = Vec::from_iter(shown.iter().copied().map(TakeId));
    let (take, decisions) = (shown.last().copied(), call.room.clone());
    let terms = Terms { role: Role::Speaker, take, shown, decisions, ..Terms::default() };
    let seat = Seat::of(&Pass { viewer: ViewerId(7), expiry_s: 0, terms }, call).unwrap();
    let key = Some("ann".into());
    NoteRights { reach: Reach::Nothing, has_right: false, seat: Some(seat), is_owner: false, key }
}

fn note(author: &str, made_ms: u64) -> Note {
    Note {
        text: "Crack".into(),
        at_s: 1.0,
        moment_ms: None,
        yaw_deg: 0.0,
        pitch_deg: 0.0,
        author: Author { key: Some(author.into()), ..Author::default() },
        made_ms,
        changed_ms: made_ms,
        has_snapshot: false,
        has_photo: false,
        requests: Vec::new(),
    }
}

/// The takes on which they may read a note.
fn readable(rights: &NoteRights, note: &Note) -> Vec<u64> {
    (1..10).filter(|&take| rights.may_read(note, TakeId(take), UNRECORDED)).collect()
}

#[test]
fn a_seat_keeps_its_visits_notes_before_the_catalog_knows_of_the_next_take() {
    let call = LiveCall { takes: [2, 3, 4].map(TakeId).into(), ..LiveCall::default() };
    assert_eq!(readable(&rights(&[4, 5], &call), &note("bob", 100)), [2, 3, 4, 5]);
    assert_eq!(readable(&rights(&[5], &call), &note("bob", 100)), [5]);
    assert_eq!(rights(&[4, 5], &LiveCall::default()).check_take(TakeId(4), UNRECORDED), Ok(()));
}

#[test]
fn an_end_closes_a_visits_notes_but_a_draft_can_still_be_saved() {
    let reopened = Decisions::default().reopening(Some(TakeId(4)), 200);
    for room in [Decisions::default(), reopened] {
        let call = LiveCall { room, takes: [3, 4].map(TakeId).into(), since_ms: 200 };
        let rights = rights(&[4, 5], &call);
        for author in ["ann", "bob"] {
            assert_eq!(readable(&rights, &note(author, 100)), [5]);
        }
        assert_eq!(rights.check_take(TakeId(4), UNRECORDED), Ok(()));
        assert!(rights.check_take(TakeId(2), UNRECORDED).is_err());
        assert!(readable(&rights, &note("ann", 300)).contains(&4));
    }
}

#[test]
fn a_seat_reads_nothing_of_another_recording_that_it_has_been_shown() {
    let place_of = |TakeId(take)| Some(Place { recording: take / 2, rank: take, fps: 30.0 });
    let rights = rights(&[3, 5], &LiveCall::default());
    let reads = [3, 4, 5].map(|it| rights.may_read(&note("bob", 100), TakeId(it), &place_of));
    assert_eq!(reads, [false, true, true]);
}

#[test]
fn a_stranger_has_nothing_of_the_takes_whose_tickets_a_finish_has_voided() {
    let room = Decisions::voiding_tickets_of(Decisions::default().run().finish_of(TakeId(4)));
    let call = LiveCall { room, takes: [3, 4, 5].map(TakeId).into(), since_ms: 0 };
    let rights = rights(&[5], &call);
    assert_eq!(readable(&rights, &note("bob", 100)), [5]);
    assert!(rights.check_take(TakeId(4), UNRECORDED).is_err());
}
