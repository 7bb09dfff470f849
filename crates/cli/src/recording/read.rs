//! Reading a recording out of the cluster, and saying what is wrong with it.

use std::collections::BTreeSet;

use anyhow::ensure;
use indicatif::{ProgressBar, ProgressStyle};
use panorelay_catalog::Terms;
use panorelay_node::clock;
use panorelay_node::recording::Record;
use panorelay_proto::recording::{FrameSet, Manifest};
use panorelay_proto::unit::Level;
use panorelay_reader::{Account, Claimant, Finding, Listing, Request, TakeName, Task, Visit};

use super::target::{Target, relays};
use crate::output::{answer, complain};

/// The result of reading a recording.
pub struct Reading {
    /// What was found of each take, oldest first.
    pub accounts: Vec<Account>,
    /// Why this may not be all that was saved. Empty if it is.
    pub gaps: Vec<String>,
    /// The listing that they were read by.
    pub listing: Listing,
}

impl Reading {
    /// Fails unless all that was saved has been read. `advice` follows the reasons.
    pub fn ensure_whole(&self, advice: &str) -> anyhow::Result<()> {
        ensure!(self.gaps.is_empty(), "{}{advice}{}", self.gaps.join("; "), self.way_round());
        Ok(())
    }

    /// How to read those takes that are whole, without the others.
    fn way_round(&self) -> String {
        let whole = self.accounts.iter().filter(|account| account.is_whole());
        let options: String = whole.map(|account| format!(" --take {}", name(account))).collect();
        if options.is_empty() {
            options
        } else {
            format!(". These are whole, and can be read alone:{options}")
        }
    }
}

/// What `--take` needs to pick a take out.
fn name(account: &Account) -> TakeName {
    let key = account.manifest.key();
    if account.claimants.is_empty() { TakeName::number(key.take) } else { TakeName::of(&key) }
}

/// Gives `keep` each take's manifest, then every frame of it that can be had, in order. After a gap
/// come frames of which only some units have their chains.
pub fn read(
    target: &Target,
    task: Task,
    mut keep: impl FnMut(Record) -> anyhow::Result<()>,
) -> anyhow::Result<Reading> {
    let mut reading =
        Reading { accounts: Vec::new(), gaps: Vec::new(), listing: Listing::default() };
    let progress = progress_bar()?;
    // Programs tell a file's takes apart by their numbers, so a second camera's must be asked for.
    let (mut numbers, mut is_left_out) = (BTreeSet::new(), false);
    for finding in target.start(task) {
        match finding? {
            Finding::Take(manifest)
                if numbers.contains(&manifest.take.id) && !manifest.call.is_notebook() =>
            {
                is_left_out = true
            }
            Finding::Frame { .. } if is_left_out => {}
            Finding::Read(_) if is_left_out => is_left_out = false,
            Finding::Listed(listing) => {
                numbers.clear();
                if listing.kept().next().is_none() {
                    let is_deleted = !listing.takes.is_empty() && listing.damaged.is_empty();
                    ensure!(!is_deleted, "that recording of {} has been deleted", target.call);
                    return Err(not_found(target, &listing));
                }
                warnings(&listing).for_each(|warning| complain!("WARNING: {warning}"));
                let frames = listing.kept().map(|copies| copies.once_and_twice().0.len() as u64);
                progress.set_length(progress.length().unwrap_or(0) + frames.sum::<u64>());
                reading.gaps.extend(hidden_takes(&listing).filter(|_| target.take.is_empty()));
                if task != Task::Verify {
                    reading.gaps.extend(unsaved_middle(target, &listing));
                }
                reading.listing = listing;
            }
            Finding::Take(manifest) => keep(Record::Manifest(Box::new(manifest)))?,
            Finding::Frame { frame, .. } => {
                keep(Record::Frame(frame))?;
                progress.inc(1);
            }
            Finding::Read(account) => {
                let key = account.manifest.key();
                reading.gaps.extend(gaps(&account).into_iter().map(|gap| format!("{key}: {gap}")));
                numbers.extend((!account.present.is_empty()).then_some(key.take));
                reading.accounts.push(account);
            }
            Finding::Deleted { .. } => {}
        }
    }
    progress.finish_and_clear();
    Ok(reading)
}

/// The error for a recording that no relay has listed.
pub fn not_found(target: &Target, listing: &Listing) -> anyhow::Error {
    let unsure = |warning| anyhow::anyhow!("found no recording of {}, but {warning}", target.call);
    hidden_takes(listing).map_or_else(|| target.not_found(), unsure)
}

/// A progress bar in frames, which is drawn once it has been given a length.
pub fn progress_bar() -> anyhow::Result<ProgressBar> {
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} frames, {eta} left")?;
    Ok(ProgressBar::no_length().with_style(style))
}

/// A warning, if a take could be missed altogether.
pub fn hidden_takes(listing: &Listing) -> Option<String> {
    listing.doubt(None).map(|why| format!("whole takes may be missing: {why}"))
}

/// A warning, if a listing of a whole call has a hole that an ingest is filling, or has filled since.
fn unsaved_middle(target: &Target, listing: &Listing) -> Option<String> {
    let is_whole_call = target.take.is_empty() && target.camera.is_none();
    (is_whole_call && target.source.archive.is_none() && listing.has_hole(|_| true))
        .then_some(())?;
    let request = target.source.request(Some(target.call.clone()), Task::List);
    let findings = target.source.start(Request { needs_date: true, ..request });
    let Some(Ok(Finding::Listed(present))) = findings.ok().and_then(|mut it| it.next()) else {
        return Some(
            "it has a hole, and the catalog does not say whether an ingest has that".into(),
        );
    };
    let mut visits = present.visits(clock::wall_time().ms(), &|_| Terms::default());
    present.expect_input(&mut visits);
    let is_filling = |visit: &Visit| {
        let is_own = |take| visit.has(take);
        listing.has_hole(is_own) && (visit.is_spool_active() || !present.has_hole(is_own))
    };
    let why = "it has a hole, and an ingest is still saving it: try again in a moment";
    visits.iter().any(is_filling).then(|| why.into())
}

/// What an operator should hear of a listing, although it fails no command.
pub fn warnings(listing: &Listing) -> impl Iterator<Item = String> {
    listing.refused.iter().map(|(relay, why)| format!("relay {relay} refused: {why}"))
}

/// The ways in which a take falls short of all that was saved.
pub fn gaps(account: &Account) -> Vec<String> {
    let Account { unreachable, lost, silent, manifest, .. } = account;
    let mut gaps =
        Vec::from_iter(manifest.deleted.then(|| "it was deleted while it was being read".into()));
    let on_relays = if silent.is_empty() {
        FrameSet::default()
    } else {
        unreachable.without(&manifest.archived.frames)
    };
    let archived = unreachable.without(&on_relays);
    if !on_relays.is_empty() {
        gaps.push(format!("saved frames {on_relays} are out of reach on {}", relays(silent)));
    }
    if !archived.is_empty() {
        gaps.push(format!(
            "saved frames {archived} are out of reach: the archive did not supply them"
        ));
    }
    if !lost.is_empty() {
        gaps.push(format!("saved frames {lost} are lost: no relay has them and their chains"));
    }
    if !account.differing.is_empty() {
        gaps.push(format!("the copies of frames {} differ", account.differing));
    }
    if !account.unconfirmed.is_empty() {
        let frames = &account.unconfirmed;
        gaps.push(format!(
            "frames {frames} follow damage to a log, and no other copy confirms them: they are kept only with \
             --partial --unconfirmed"
        ));
    }
    gaps.extend(shared_number(account));
    if account.tail_unknown {
        let from = manifest.saved.end().max(account.present.end());
        gaps.push(format!(
            "frames from {from} on may have been saved: nothing within reach says where it ends"
        ));
    }
    gaps
}

/// Names the cameras, if several have given their takes this one's number.
fn shared_number(account: &Account) -> Option<String> {
    let name = |Claimant { camera, frames, .. }: &Claimant| format!("{camera} ({frames} frames)");
    let cameras = Vec::from_iter(account.claimants.iter().map(name)).join(" or ");
    // All notes of one take have its number.
    (!cameras.is_empty() && !account.manifest.call.is_notebook()).then(|| {
        format!(
            "several cameras have used this number: name the one to read, with --camera {cameras}"
        )
    })
}

/// Warnings about a take that do not mean that a saved frame is missing.
pub fn remarks(account: &Account) -> Vec<String> {
    let Account { never_saved, single, silent, manifest, .. } = account;
    let presumed = "its camera never ended it: this is as far as it was saved";
    let presumed = manifest.is_end_presumed().then(|| presumed.to_owned());
    let never = (!never_saved.is_empty()).then(|| format!("frames {never_saved} were never saved"));
    let single = (!single.is_empty()).then(|| format!("frames {single} lack a second copy"));
    let silent =
        single.as_ref().and(silent.first()).map(|_| format!("no answer from {}", relays(silent)));
    let unattributed = "an early release archived it, which did not note who ended a take: \
                        if relays did, its camera may have come back and saved more";
    let is_unattributed = manifest.is_end_unattributed() && !manifest.archived.frames.is_empty();
    let unattributed = is_unattributed.then(|| unattributed.to_owned());
    never.into_iter().chain(single).chain(silent).chain(presumed).chain(unattributed).collect()
}

/// The levels that a take was saved at, as `top` or `low 12%, middle 88%`.
pub fn levels(manifest: &Manifest) -> String {
    let name = |level: Option<Level>| level.map_or("base", Level::name);
    let shares: Vec<_> = manifest.level_shares().collect();
    if let [(level, _)] = shares[..] {
        return name(level).to_owned();
    }
    let percent = |share: f64| (share * 100.0).clamp(1.0, 99.0);
    let parts =
        shares.iter().map(|&(level, share)| format!("{} {:.0}%", name(level), percent(share)));
    parts.collect::<Vec<_>>().join(", ")
}

/// How long the frames that are present last, as `1:02:03`.
pub fn length(account: &Account) -> String {
    let seconds = (account.present.len() as f64 / account.manifest.take.fps).round() as u64;
    format!("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}

/// A line for each take, with its remarks.
pub fn print(reading: &Reading) {
    for account in &reading.accounts {
        let (key, frames) = (account.manifest.key(), account.present.len());
        let running = if account.manifest.is_closed() { "" } else { " so far" };
        answer!("{key}: {frames} frames{running} ({})", length(account));
        if account.manifest.level_shares().next().is_some() {
            answer!("  level: {}", levels(&account.manifest));
        }
        remarks(account).iter().for_each(|remark| answer!("  {remark}"));
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::recording::CameraId;
    use panorelay_proto::sample;
    use panorelay_reader::{Request, read_archive_alone};
    use panorelay_recorder::ArchivedTakes;

    use super::*;

    #[test]
    fn an_archived_take_of_a_release_that_did_not_note_who_ended_it_is_whole_with_a_remark() {
        for camera in [None, Some(CameraId::default())] {
            let new = Manifest::new("hall".parse().unwrap(), sample::take());
            let mut manifest = Manifest { camera, saved: (0..9).into(), ..new };
            manifest.close(9);
            let manifests = vec![manifest.as_archived((0..9).into())];
            let takes = ArchivedTakes { manifests, damaged: Vec::new(), next: None };
            let request = Request::new(Vec::new(), String::new(), None, Task::List);
            let listing =
                read_archive_alone(takes, &request, |_, _| None, |_| Ok::<_, ()>(())).unwrap();
            let account = listing.expected(listing.kept().next().unwrap());
            assert!(gaps(&account).is_empty());
            let says_so = remarks(&account).concat().contains("did not note who ended");
            assert_eq!(says_so, camera.is_none());
        }
    }
}
