//! Notes against a plain map, while the cluster loses its catalog or goes back to a copy and keeps its archive.

use std::path::PathBuf;

use tempfile::TempDir;

use super::*;

/// The call whose notes are imported, and the one that gets them.
const CALLS: [&str; 2] = ["source", "site"];

struct Trial {
    service: Service,
    /// It has the archive, and the copy of all else.
    apart: TempDir,
    random: fastrand::Rng,
    take: u64,
    /// The text of each note of each call, by the word that it begins with.
    model: [BTreeMap<String, String>; 2],
    /// The source's text of each note when it was last imported.
    imported: BTreeMap<String, String>,
    steps: usize,
}

fn copy(from: &Path, to: &Path) {
    fs::remove_dir_all(to).ok();
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

impl Trial {
    fn new(seed: u64) -> Self {
        let apart = TempDir::new().unwrap();
        let archive = apart.path().join("archive");
        fs::create_dir(&archive).unwrap();
        let service =
            Service::with(&format!(" --archive {} --trust-archive-disk", archive.display()));
        let (take, random) = (record(&service, CALLS[0]), fastrand::Rng::with_seed(seed));
        let (model, imported) = Default::default();
        Self { service, apart, random, take, model, imported, steps: 0 }
    }

    fn archive(&self) -> PathBuf {
        self.apart.path().join("archive")
    }

    /// The id and the text of each note of a call, by its first word.
    fn list(&self, relay: usize, call: usize) -> BTreeMap<String, (String, String)> {
        let listed = self.service.ask(relay, &format!("GET calls/{}/notes", CALLS[call]), NONE);
        let (notes, mut found) = (listed["notes"].as_array().unwrap(), BTreeMap::new());
        for (id, words) in notes.iter().map(|it| (text(&it["id"]), text(&it["text"]))) {
            let name = words.split(' ').next().unwrap();
            assert_eq!(found.insert(name.into(), (id.into(), words.into())), None, "twice");
        }
        found
    }

    fn check(&mut self) {
        let relay = self.random.usize(..3);
        for (call, model) in self.model.iter().enumerate() {
            let found = self.list(relay, call).into_iter().map(|(name, (_, words))| (name, words));
            assert_eq!(&BTreeMap::from_iter(found), model, "at relay {relay}");
        }
    }

    fn add(&mut self, call: usize) {
        self.steps += 1;
        let (name, relay) = (format!("n{}", self.steps), self.random.usize(..3));
        let words = format!("{name} as added");
        let line = format!("POST calls/{}/notes {name}", CALLS[call]);
        self.service.ask(relay, &line, note(self.take, &words));
        self.model[call].insert(name, words);
    }

    /// Changes or deletes any note of a call.
    fn alter(&mut self, call: usize, deletes: bool) {
        self.steps += 1;
        let relay = self.random.usize(..3);
        let Some(name) = self.random.choice(self.model[call].keys()).cloned() else { return };
        let path = format!("calls/{}/notes/{}", CALLS[call], self.list(relay, call)[&name].0);
        if deletes {
            let (status, _) = self.service.retry(relay, &format!("DELETE {path}"), &NONE);
            assert!([204, 404].contains(&status));
            self.model[call].remove(&name);
        } else {
            let words = format!("{name} changed in {} at step {}.", CALLS[call], self.steps);
            self.service.ask(relay, &format!("PATCH {path}"), json!({ "text": words }));
            self.model[call].insert(name, words);
        }
    }

    fn import(&mut self) {
        let ([source, site], mut is_whole) = (&mut self.model, true);
        for (name, words) in source.iter() {
            let last = self.imported.get(name);
            if site.get(name) == last {
                site.insert(name.clone(), words.clone());
                self.imported.insert(name.clone(), words.clone());
            } else {
                is_whole &= site.contains_key(name) && last == Some(words);
            }
        }
        await_safe(&self.service);
        eventually("it is fetched", || self.service.operates("fetch source --out FILES/moved"));
        assert_eq!(self.service.operates("import FILES/moved --call site"), is_whole);
    }

    /// Waits until the archive alone has every note.
    fn await_archive(&self) {
        for (call, model) in CALLS.iter().zip(&self.model) {
            let (archive, file) = (self.archive(), self.apart.path().join("fetched/file"));
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            let fetch = format!(
                "recording fetch {call} --archive {} --out {}",
                archive.display(),
                file.display()
            );
            eventually("the archive has all notes", || {
                Process::start(&fetch).succeeds()
                    && model.values().all(|it| is_in_files(file.parent().unwrap(), it))
            });
        }
    }

    /// Stops etcd and the relays, and starts them again after a change to etcd's folder and the relays' disks.
    fn restart(&mut self, change: impl Fn(&Path, &Path)) {
        let Service { cluster, etcd, .. } = &mut self.service;
        (0..3).for_each(|relay| cluster.kill(relay).unwrap());
        etcd.process = None;
        let (catalog, disks) = (etcd.folder.path().join("data"), cluster.plan().folder.clone());
        change(&catalog, &disks);
        let is_lost = !catalog.exists();
        etcd.start("data");
        if is_lost {
            etcd.restore(3);
        }
        (0..3).for_each(|relay| cluster.restart(relay).unwrap());
    }

    fn strike(&mut self, fault: &str) {
        println!("{fault}, with {:?}", self.model);
        let [old_catalog, old_disks] = ["catalog", "disks"].map(|it| self.apart.path().join(it));
        if fault.starts_with("old disks") {
            self.await_archive();
        }
        self.restart(|catalog, disks| match fault {
            "copy" => _ = (copy(catalog, &old_catalog), copy(disks, &old_disks)),
            "no catalog" => fs::remove_dir_all(catalog).unwrap(),
            "old catalog" => copy(&old_catalog, catalog),
            "old disks and catalog" => _ = (copy(&old_catalog, catalog), copy(&old_disks, disks)),
            "old disks and no catalog" => {
                _ = (fs::remove_dir_all(catalog), copy(&old_disks, disks))
            }
            _ => unreachable!(),
        });
    }

    fn work(&mut self) {
        let call = self.random.usize(..2);
        self.add(call);
        for _ in 0..4 {
            match (self.random.u8(..6), self.random.usize(..2)) {
                (0, call) => self.add(call),
                (1, _) => self.import(),
                (2, call) => self.alter(call, true),
                (_, call) => self.alter(call, false),
            }
        }
        self.check();
    }
}

fn trial(seed: u64) {
    let mut trial = Trial::new(seed);
    (0..3).for_each(|_| trial.add(0));
    trial.import();
    trial.strike("copy");
    let mut faults =
        ["no catalog", "old catalog", "old disks and catalog", "old disks and no catalog"];
    trial.random.shuffle(&mut faults);
    for fault in faults {
        trial.work();
        trial.strike(fault);
        trial.check();
    }
    trial.work();
    for call in CALLS {
        let line = format!("DELETE recordings/{call}/{}", trial.take);
        assert!([204, 404].contains(&trial.service.retry(0, &line, &NONE).0));
    }
    trial.model = Default::default();
    trial.check();
    eventually("the archive has no words", || !is_in_files(&trial.archive(), "\"text\""));
}

/// `NOTE_SEEDS=10..20` runs others.
#[test]
fn a_listing_has_every_note_through_lost_and_restored_catalogs_imports_and_deletions() {
    seeds("1..2").for_each(trial);
}

#[test]
fn deleting_a_note_spares_one_that_the_catalog_lacked_when_it_was_added() {
    let mut trial = Trial::new(0);
    trial.import();
    trial.strike("copy");
    trial.add(0);
    trial.strike("old disks and catalog");
    let new = trial.service.ask(0, "POST calls/source/notes", note(trial.take, "New"));
    trial.strike("no catalog");
    trial.service.ask(0, &format!("DELETE calls/source/notes/{}", text(&new["id"])), NONE);
    trial.check();
}

#[test]
fn verify_fails_if_the_archive_has_lost_a_note() {
    let mut trial = Trial::new(0);
    trial.add(0);
    let verify = format!("recording verify source --archive {}", trial.archive().display());
    trial.import();
    trial.await_archive();
    (0..3).for_each(|relay| trial.service.cluster.kill(relay).unwrap());
    assert!(Process::start(&verify).succeeds());
    fs::remove_dir_all(trial.archive().join("frames/source@notes")).unwrap();
    assert!(!Process::start(&verify).succeeds());
}

#[test]
fn a_relay_lists_the_notes_that_another_cluster_adds_to_a_shared_archive() {
    let trial = Trial::new(0);
    let flags = format!(" --archive {} --trust-archive-disk", trial.archive().display());
    let other = Service::with(&flags);
    assert!(texts(&other, 0, "unrecorded").is_empty());
    trial.service.ask(0, "POST calls/unrecorded/notes", note(trial.take, "Elsewhere"));
    let verify =
        format!("recording verify unrecorded@notes --archive {}", trial.archive().display());
    eventually("the archive has it", || {
        is_in_files(&trial.archive(), "Elsewhere") && Process::start(&verify).succeeds()
    });
    eventually("a relay that is new to the call has it", || {
        texts(&other, 1, "unrecorded") == ["Elsewhere"]
    });
    assert_eq!(
        texts(&other, 0, "unrecorded"),
        ["Elsewhere"],
        "the other cluster's note is left out"
    );
}

#[test]
fn a_fetch_of_a_take_fails_if_the_archive_has_lost_the_manifests_of_its_note() {
    let mut trial = Trial::new(0);
    trial.add(0);
    trial.import();
    trial.await_archive();
    (0..3).for_each(|relay| trial.service.cluster.kill(relay).unwrap());
    fs::remove_dir_all(trial.archive().join("manifests/source@notes")).unwrap();
    let fetch = |option: &str| {
        let mut command = Command::new(PROGRAM);
        command.args(["recording", "fetch", "source", option, "--archive", "archive"]);
        let output = command.current_dir(&trial.apart).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("source@notes"), "{output:?}");
        output.status.success()
    };
    assert!(!fetch(&format!("--take={}", trial.take)) && fetch("--partial"));
}
