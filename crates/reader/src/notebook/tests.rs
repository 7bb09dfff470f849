use panorelay_proto::recording::{CameraId, TakeSecret};

use super::*;

fn version(note: &str, number: u64, frames: u32) -> Manifest {
    let secret = TakeSecret::new(format!("{note} {number}").as_bytes());
    Manifest {
        camera: Some(CameraId::of(Some(secret), "")),
        stream: Some(NoteId::new(note.as_bytes())),
        stream_ms: Some(number),
        saved: (0..frames).into(),
        ..Manifest::new("hall@notes".parse().unwrap(), note_take(TakeId(5)))
    }
}

fn standing(book: &Notebook) -> Vec<u64> {
    book.notes.values().map(|it| it.number).collect()
}

#[test]
fn the_last_whole_version_stands_and_only_earlier_ones_are_to_be_erased() {
    let (mut book, all) = (Notebook::default(), [(1, 3), (2, 3), (3, 2)]);
    let all = all.map(|(number, frames)| version("a", number, frames));
    book.add(all.iter().chain([&version("unfinished", 1, 1)]));
    assert_eq!(standing(&book), [2]);
    assert_eq!(book.replaced, [(NoteId::new(b"a"), all[0].key())]);
    assert!(book.deleted.is_empty());
}

/// Three changes take their steps in every order, as if nothing had them take turns.
#[test]
fn of_the_changes_that_go_ahead_each_has_a_higher_number_than_the_last() {
    let (id, mut contests) = (NoteId::new(b"a"), 0);
    for order in 0..3_u32.pow(12) {
        let turns = (0..12).map(|nth| (order / 3_u32.pow(nth) % 3) as usize);
        if (0..3).any(|writer| turns.clone().filter(|&it| it == writer).count() != 4) {
            continue;
        }
        let (mut all, mut steps) = (vec![version("a", 1, 3)], [0; 3]);
        let (mut numbers, mut checked) = ([None; 3], Vec::new());
        for writer in turns {
            let mut book = Notebook::default();
            book.add(all.iter());
            steps[writer] += 1;
            match (steps[writer], numbers[writer]) {
                (1, _) => numbers[writer] = Some(book.next_number(id)),
                (2, Some(number)) => all.push(version("a", number, 1)),
                (3, Some(number)) if book.is_last(id, number) => checked.push(number),
                (4, Some(number)) => all.push(version("a", number, 3)),
                _ => numbers[writer] = None,
            }
        }
        assert!(checked.is_sorted_by(|earlier, later| earlier < later), "{order}: {checked:?}");
        contests += usize::from(checked.len() > 1);
    }
    assert!(contests > 0);
}

#[test]
fn a_change_does_not_bring_back_a_note_that_was_deleted_meanwhile() {
    let (mut book, mut first) = (Notebook::default(), version("a", 1, 3));
    first.delete(Extent::Visit);
    book.add([first, version("a", 2, 3)].iter());
    assert_eq!((standing(&book), book.deleted.len()), (vec![], 1));
}

#[test]
fn a_note_is_gone_as_soon_as_its_take_is() {
    let mut book = Notebook { deleted_takes: [TakeId(5)].into(), ..Notebook::default() };
    book.add([version("a", 1, 3)].iter());
    assert_eq!((standing(&book), book.deleted.len()), (vec![], 1));
    assert_eq!(book.unerased, [TakeName::of(&version("a", 1, 3).key())].into());
}

#[test]
fn a_take_that_is_renewed_after_its_deletion_has_only_the_notes_that_were_saved_since() {
    let take = Manifest::new("hall".parse().unwrap(), note_take(TakeId(5)));
    let saved_at = |name, at_ms| Manifest { heard_ms: Some(at_ms), ..version(name, 1, 3) };
    let (old, new) = (saved_at("old", 1000), saved_at("new", 9000));
    // The renewal's date, and the deletion's, which may have been repeated.
    for (began_ms, deleted_ms) in [(None, 2000), (Some(4000), 2000), (Some(4000), 20_000)] {
        let manifest = Manifest { renewals: 1, began_ms, ..take.clone() };
        let takes = [(TakeId(5), Pinnable { recording: 6, rank: 5, manifest })].into();
        let mut book = Notebook { takes, ..Notebook::default() };
        book.note_renewal(&Manifest { deleted_ms: Some(deleted_ms), ..take.clone() });
        book.add([&old, &new].into_iter());
        assert_eq!(Vec::from_iter(book.notes.into_keys()), [NoteId::new(b"new")]);
        assert_eq!(book.unerased, [TakeName::of(&old.key())].into());
    }
}

#[test]
fn a_write_is_dated_no_later_than_relays_have_heard_of_it() {
    let mut book = Notebook::default();
    book.add([Manifest { heard_ms: Some(2), ..version("on a take that is ahead", 1, 3) }].iter());
    assert_eq!(book.writes_ms, [2]);
}

#[test]
fn a_change_that_is_made_while_an_import_catches_up_stands() {
    let dated = |name, number, frames, span_ms| Manifest {
        stream: Some(NoteId::new(b"a")),
        span_ms: Some(span_ms),
        ..version(name, number, frames)
    };
    let (first, brought) = (dated("first", 1, 3, 1000), dated("brought", 7, 3, 2000));
    let (mut before, mut after) = (Notebook::default(), Notebook::default());
    before.add([&first].into_iter());
    let Arrival::New(number) = before.arrival(&brought, NoteId::new(b"a"), &brought.key()) else {
        panic!("it is not imported");
    };
    let (reservation, change) = (dated("reservation", 2, 1, 0), dated("change", 2, 3, 3000));
    let imported = Manifest { stream_ms: Some(number), ..brought };
    after.add([&first, &reservation, &change, &imported].into_iter());
    assert_eq!(after.notes[&NoteId::new(b"a")].key, change.key());
}

#[test]
fn a_note_that_is_changed_while_it_is_read_is_sought_again_and_kept_once() {
    let erased = |number| {
        let mut erased = version("a", number, 3);
        erased.delete(Extent::Take);
        erased
    };
    let (mut notes, other) = (Collection::new([TakeId(5)].into()), version("b", 1, 3));
    let mut pass = |listed: &[Manifest], read: &[Manifest]| {
        let mut listing = Listing::default();
        listing.add_from_archive(listed.iter().chain([&other]).cloned(), Default::default());
        notes.begin_pass(&listing, &Listing::default());
        (read.iter().chain([&other]).filter(|it| notes.add(&it.key())).count(), notes.lacking())
    };
    // It is erased after its listing, then during it, and at last it stands still.
    assert_eq!(pass(&[version("a", 1, 3)], &[]), (1, 1));
    assert_eq!(pass(&[erased(1), erased(2)], &[]), (0, 1));
    assert_eq!(pass(&[erased(1), erased(2)], &[]), (0, 0));
    assert_eq!(pass(&[erased(2), version("a", 3, 3)], &[version("a", 3, 3)]), (1, 0));
}

#[test]
fn a_listing_that_has_missed_a_change_is_mended_by_the_next_or_is_in_doubt() {
    // Each listing has these versions of one note, of which all are erased but a last whole one.
    let list = |listings: &dyn Fn(u64) -> (u64, bool)| {
        let mut count = 0;
        let book = Notebook::list(&"hall".parse().unwrap(), |call| {
            let mut listing = Listing::default();
            if call.is_notebook() {
                let (last, is_whole) = listings(count);
                count += 1;
                let mut all = Vec::from_iter((1..=last).map(|number| version("a", number, 3)));
                all.iter_mut().rev().skip(is_whole.into()).for_each(|it| it.delete(Extent::Take));
                listing.add_from_archive(all, Default::default());
            }
            Ok::<_, ()>(listing)
        });
        book.map(|it| (standing(&it), it.doubt.is_some())).unwrap()
    };
    assert_eq!(list(&|nth| (nth + 1, nth == 2)), (vec![3], false));
    assert_eq!(list(&|_| (2, false)), (vec![], false));
    assert_eq!(list(&|nth| (nth + 1, false)), (vec![], true));
}
