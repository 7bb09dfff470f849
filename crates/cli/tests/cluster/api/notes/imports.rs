//! An import brings each note of its file, or says which it has not, and never undoes a change.

use rustix::process::Signal;

use super::*;

impl Service {
    /// Whether `panorelay recording` succeeds, in whose arguments `FILES` is the test's folder.
    pub(super) fn operates(&self, arguments: &str) -> bool {
        let arguments = arguments.replace("FILES", self.etcd.folder.path().to_str().unwrap());
        self.start(&format!("recording {arguments}"), &self.token).succeeds()
    }

    fn path_of(&self, call: &str, words: &str) -> String {
        let listed = self.ask(0, &format!("GET calls/{call}/notes"), NONE);
        let note = listed["notes"].as_array().unwrap().iter().find(|it| it["text"] == words);
        format!("calls/{call}/notes/{}", text(&note.unwrap()["id"]))
    }

    fn reword(&self, call: &str, old: &str, new: &str) {
        self.ask(0, &format!("PATCH {}", self.path_of(call, old)), json!({ "text": new }));
    }
}

#[test]
fn notes_come_again_with_a_take_that_replaces_a_deleted_one() {
    let service = Service::new();
    let (mut camera, mut listed) = (service.publish("site", "--record"), NONE);
    let mut await_seconds = |least| {
        eventually("enough is saved", || {
            listed = service.ask(0, "GET recordings?call=site", NONE)["recordings"][0].clone();
            listed["seconds"].as_f64() > Some(least)
        });
        (listed["id"].as_u64().unwrap(), listed["seconds"].as_f64().unwrap())
    };
    let (take, _) = await_seconds(1.0);
    service.ask(0, "POST calls/site/notes", note(take, "Early"));
    assert!(service.operates("fetch site --out FILES/early"));
    service.ask(0, "POST calls/site/notes", note(take, "Late"));
    let (_, seconds) = await_seconds(0.0);
    await_seconds(seconds + 1.0);
    camera.signal(Signal::INT);
    assert!(camera.succeeds() && service.operates("fetch site --out FILES/whole"));

    assert!(service.operates("import FILES/early --call copy"));
    assert!(service.operates(&format!("delete copy --take {take}")));
    for _ in 0..2 {
        assert!(service.operates("import FILES/whole --call copy"));
        assert_eq!(texts(&service, 1, "copy"), ["Early", "Late"]);
    }
    service.ask(0, &format!("DELETE {}", service.path_of("copy", "Early")), NONE);
    assert!(!service.operates("import FILES/whole --call copy"));
    assert_eq!(texts(&service, 1, "copy"), ["Late"]);
}

#[test]
fn an_import_catches_up_with_changes_but_erases_none_that_was_made_here() {
    let service = Service::new();
    let take = record(&service, "site");
    for words in ["Crack", "Leak"] {
        service.ask(0, "POST calls/site/notes", note(take, words));
    }
    let carry = |file: &str| {
        assert!(service.operates(&format!("fetch site --out FILES/{file}")));
        service.operates(&format!("import FILES/{file} --call copy"))
    };
    assert!(carry("first"));
    service.reword("copy", "Crack", "Crack, changed here");
    for (old, new) in [("Leak", "Leak 2"), ("Leak 2", "Leak 3")] {
        service.reword("site", old, new);
    }
    assert!(service.operates("fetch site --out FILES/between"));
    service.reword("site", "Leak 3", "Leak 4");
    assert!(carry("second") && service.operates("import FILES/between --call copy"));
    assert_eq!(texts(&service, 1, "copy"), ["Crack, changed here", "Leak 4"]);

    for (old, new) in [("Crack", "Crack 2"), ("Crack 2", "Crack 3"), ("Leak 4", "Leak 5")] {
        service.reword("site", old, new);
    }
    assert!(!carry("third"));
    assert_eq!(texts(&service, 1, "copy"), ["Crack, changed here", "Leak 5"]);
}
