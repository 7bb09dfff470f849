//! Reading a recording out of the cluster, and saying what is wrong with it.

use anyhow::{bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use panorelay_node::recording::Record;
use panorelay_proto::recording::{ArchiveAnswer, FrameSet, Manifest};
use panorelay_proto::unit::Level;
use panorelay_recorder::{Account, Claimant, Finding, Listing, Task};

use super::target::{Target, relays};

/// The result of reading a recording.
pub struct Reading {
    /// What was found of each take, oldest first.
    pub accounts: Vec<Account>,
    /// Why this may not be all that was saved. Empty if it is.
    pub gaps: Vec<String>,
}

impl Reading {
    /// Fails unless all that was saved has been read. `advice` follows the reasons.
    pub fn ensure_whole(&self, advice: &str) -> anyhow::Result<()> {
        ensure!(self.gaps.is_empty(), "{}{advice}", self.gaps.join("; "));
        Ok(())
    }
}

/// Gives `keep` each take's manifest, then every frame of it that can be had, in order. After a gap
/// come frames of which only some units have their chains.
pub fn read(
    target: &Target,
    task: Task,
    mut keep: impl FnMut(Record) -> anyhow::Result<()>,
) -> anyhow::Result<Reading> {
    let mut reading = Reading { accounts: Vec::new(), gaps: Vec::new() };
    let progress = progress_bar()?;
    for finding in target.start(task) {
        match finding? {
            Finding::Listed(listing) => {
                match (listing.kept().next(), listing.takes.is_empty()) {
                    (None, true) if listing.archive == ArchiveAnswer::Silent => {
                        bail!(
                            "no relay has a recording of {}, and the archive did not answer",
                            target.call
                        )
                    }
                    (None, _) if !listing.damaged.is_empty() => bail!("{}", damaged(&listing)),
                    (None, true) => return Err(not_found(target, &listing)),
                    (None, false) => bail!("that recording of {} has been deleted", target.call),
                    (Some(_), _) => {}
                }
                refusals(&listing).for_each(|refusal| eprintln!("WARNING: {refusal}"));
                let frames = listing.kept().map(|copies| copies.once_and_twice().0.len() as u64);
                progress.set_length(progress.length().unwrap_or(0) + frames.sum::<u64>());
                reading.gaps.extend(hidden_takes(&listing).filter(|_| target.take.is_empty()));
            }
            Finding::Take(manifest) => keep(Record::Manifest(Box::new(manifest)))?,
            Finding::Frame { frame, .. } => {
                keep(Record::Frame(frame))?;
                progress.inc(1);
            }
            Finding::Read(account) => {
                let key = account.manifest.key();
                reading.gaps.extend(gaps(&account).into_iter().map(|gap| format!("{key}: {gap}")));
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

/// A warning, if so many relays are silent that a take could be missed altogether.
pub fn hidden_takes(listing: &Listing) -> Option<String> {
    if !listing.damaged.is_empty() {
        return Some(damaged(listing));
    }
    if listing.has_other_archives {
        let why = "no other relay uses the archive of the one that was asked";
        return Some(format!("whole takes may be missing: {why}"));
    }
    let silent = match listing.archive {
        ArchiveAnswer::Silent => "the archive".into(),
        _ => relays(listing.unheard()),
    };
    let unread = listing.unheard().into_iter().filter(|relay| !listing.silent.contains(relay));
    let unread = unread.map(|relay| format!("relay {relay} cannot read its disk"));
    let restored = listing.silent.first().into_iter().flat_map(|&it| listing.restored_without(it));
    let restored = restored.map(|relay| {
        format!(
            "the disk of relay {relay} is new or from a backup, or may be since its host has booted, \
             and has not heard every member"
        )
    });
    let unsure = listing.may_lack_members().then(|| {
        "no relay that answered reaches etcd, where others may have been added".to_owned()
    });
    let refusals = unread
        .chain(restored)
        .chain(unsure)
        .chain(refusals(listing))
        .map(|refusal| format!("; {refusal}"))
        .collect::<String>();
    let warning = || format!("whole takes may be missing: {silent} did not answer{refusals}");
    listing.may_hide_takes().then(warning)
}

/// Names each relay that refused to answer, and says why.
pub fn refusals(listing: &Listing) -> impl Iterator<Item = String> {
    listing.refused.iter().map(|(relay, why)| format!("relay {relay} refused: {why}"))
}

fn damaged(listing: &Listing) -> String {
    let takes: Vec<_> = listing.damaged.iter().map(ToString::to_string).collect();
    format!("every manifest in the archive is damaged of {}", takes.join(", "))
}

/// The ways in which a take falls short of all that was saved.
pub fn gaps(account: &Account) -> Vec<String> {
    let Account { unreachable, lost, silent, manifest, .. } = account;
    let mut gaps = Vec::new();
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
    let (claimed, lost) = (lost.common(&manifest.unproven), lost.without(&manifest.unproven));
    if !claimed.is_empty() {
        gaps.push(format!(
            "frames {claimed} are lost, if the camera is right that they were saved: no relay has them"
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
    if manifest.is_outranked() {
        gaps.push("this is a later camera's: the first take of this number is out of reach".into());
    }
    if !account.claimants.is_empty() {
        let name =
            |Claimant { camera, frames, .. }: &Claimant| format!("{camera} ({frames} frames)");
        let cameras = Vec::from_iter(account.claimants.iter().map(name)).join(" or ");
        let why = match account.claimants.len() {
            1 => "another camera may have used this number on relays that are out of reach",
            _ => "several cameras have used this number",
        };
        gaps.push(format!("{why}: name the one to read, with --camera {cameras}"));
    }
    if account.tail_unknown {
        let (from, pair) = (manifest.settled, relays(&manifest.pair.relays));
        gaps.push(format!(
            "frames from {from} on may have been saved on {pair} or later homes, which cannot now say"
        ));
    }
    gaps
}

/// Warnings about a take that do not mean that a saved frame is missing.
pub fn remarks(account: &Account) -> Vec<String> {
    let Account { never_saved, single, silent, rivals, manifest, .. } = account;
    let presumed = "its camera never ended it: this is as far as the relays' disks go";
    let presumed = manifest.is_end_presumed().then(|| presumed.to_owned());
    let never = (!never_saved.is_empty()).then(|| format!("frames {never_saved} were never saved"));
    let single = (!single.is_empty()).then(|| format!("frames {single} lack a second copy"));
    let silent =
        single.as_ref().and(silent.first()).map(|_| format!("no answer from {}", relays(silent)));
    let rivals = (!rivals.is_empty()).then(|| {
        format!(
            "another camera used the same number: its frames on {} are left out",
            relays(rivals)
        )
    });
    never.into_iter().chain(single).chain(silent).chain(rivals).chain(presumed).collect()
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
        println!("{key}: {frames} frames{running} ({})", length(account));
        if !account.manifest.saved.is_empty() {
            println!("  level: {}", levels(&account.manifest));
        }
        remarks(account).iter().for_each(|remark| println!("  {remark}"));
    }
}
