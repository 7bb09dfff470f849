//! What the judge found: `report.json`, a summary for the terminal, and `report.html`.
//!
//! `docs/dev/measuring.md` defines every figure.

mod data;
mod guards;
mod html;
mod picture;
mod plot;
mod tables;
mod turns;

pub use self::data::{
    Calls, Camera, Cohort, Cost, Eye, Fault, Gaze, Links, RECEIVED_OVER, Report, Sample,
    SampleFrame, Viewers, Violations, Voices,
};
pub use self::guards::{Guard, Guards, Limit, Measure};
pub use self::picture::{ByteUse, Gain, PictureQuality, SideBySide};
pub use self::turns::{
    ByLevel, ByTrend, Cause, Example, Figures, IN_TIME, Late, MatchingRival, NEVER_SHARP, Trend,
    Turns,
};
use std::io;
use std::path::Path;

impl Report {
    /// Writes `report.json` and `report.html` into a folder, which it makes if need be.
    pub fn write(&self, folder: &Path) -> io::Result<()> {
        std::fs::create_dir_all(folder)?;
        std::fs::write(folder.join("report.json"), serde_json::to_string_pretty(self)? + "\n")?;
        std::fs::write(folder.join("report.html"), html::page(self))
    }

    /// Its tables, for a terminal.
    pub fn summary(&self) -> String {
        let tables: String = tables::all(self).iter().map(|table| format!("\n{table}")).collect();
        format!("{}\n{tables}\n{}\n", self.heading(), self.verdict())
    }

    /// The process's exit status: 3 if the run is void, or else 1 if a promise was broken, or else
    /// 0.
    pub fn exit_code(&self) -> u8 {
        if self.void { 3 } else { u8::from(self.violations != Violations::default()) }
    }

    fn heading(&self) -> String {
        let Self { name, driver, seed, duration_s, viewers: Viewers { admitted, refused }, .. } =
            self;
        format!(
            "{name} ({driver}, seed {seed}, {duration_s} s): {admitted} viewers admitted, {refused} refused"
        )
    }

    /// All that went wrong, or that nothing did, in a sentence or three.
    pub fn verdict(&self) -> String {
        let counts = self.violations.counts().into_iter().filter(|&(_, count)| count > 0);
        let broken: Vec<_> = counts.map(|(name, count)| format!("{name} ({count})")).collect();
        let failed = self.guards.failed();
        let waived = self.guards.waived();
        let late_ms = self.driver_late_p99_ms;
        let void =
            self.void.then(|| format!("VOID: the load driver ran {late_ms:.1} ms late at p99."));
        let promises = match &broken[..] {
            [] => "No promise was broken.".into(),
            _ => format!("PROMISES BROKEN: {}.", broken.join(", ")),
        };
        let guards = match &failed[..] {
            [] if waived.is_empty() => "Every guard holds.".into(),
            [] => "No guard fails.".into(),
            _ => format!("Guards that fail: {}.", failed.join(", ")),
        };
        let wronged =
            (!self.wronged.is_empty()).then(|| format!("See viewers {:?}.", self.wronged));
        void.into_iter()
            .chain([promises])
            .chain(wronged)
            .chain([guards])
            .chain(self.lack_of_rivals())
            .chain((!waived.is_empty()).then(|| format!("Waived: {}.", waived.join(", "))))
            .collect::<Vec<_>>()
            .join(" ")
    }

    /// With footage, says so if turns were judged against no rival or the wrong one.
    fn lack_of_rivals(&self) -> Option<String> {
        let mut pictures = self.cohorts.iter().filter_map(|cohort| cohort.picture);
        let lack = if pictures.any(|picture| picture.gain.gain_h264_db.is_none()) {
            "Turns on a clip without an H.264 rival are not judged".into()
        } else if self.turns.beyond_rivals > 0.0 {
            let share = tables::percent(self.turns.beyond_rivals);
            format!(
                "{share} of turns had a rate beyond the rivals', and were judged by the nearest"
            )
        } else {
            return None;
        };
        Some(format!("{lack}: see `panorelay footage rivals`."))
    }
}
