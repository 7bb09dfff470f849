//! Chooses the width at which the source is painted from how long frames take to encode, as WebRTC's
//! CPU overuse detector does.

use panorelay_proto::units::TimeDelta;

use crate::Format;

/// Frames are judged together over so long, so that one slow frame changes nothing.
const WINDOW: TimeDelta = TimeDelta::ms(1500);
/// If the median frame takes more of its time than this, the slow ones pile up.
const OVERLOADED: f64 = 0.9;
/// The share of a frame's time that a new size should take. The rest is for busier footage.
const COMFORTABLE: f64 = 0.7;
/// Every change costs each track a keyframe, so the size grows only by at least this factor...
const WORTH_GROWING: f64 = 1.25;
/// ...and, once it has had to shrink, only after so many windows on end with room.
const CALM_WINDOWS: u32 = 20;
/// Widths are multiples of this, which the usual grids divide evenly at every level.
const WIDTH_STEP: usize = 192;
/// About how many pixels a second one core can paint and encode. Only the first guess rests on it.
const PIXELS_A_CORE: f64 = 64e6;

/// What a window of frames showed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Assessment {
    /// The share of its time that the median frame took.
    pub load: f64,
    /// The format that this machine would be comfortable with.
    pub capacity: Format,
    /// Whether [`ResolutionAdapter::format`] has changed.
    pub changed: bool,
}

pub(crate) struct ResolutionAdapter {
    wanted: Format,
    format: Format,
    fixed: bool,
    loads: Vec<f64>,
    elapsed: TimeDelta,
    /// How many more windows must have room before the size may grow.
    wary: u32,
}

impl ResolutionAdapter {
    /// Never goes above `wanted`.
    pub fn new(wanted: Format, cores: usize) -> Self {
        let guess = (2.0 * PIXELS_A_CORE * cores as f64 / wanted.fps).sqrt();
        let mut adapter = Self {
            wanted,
            format: wanted,
            fixed: false,
            loads: Vec::new(),
            elapsed: TimeDelta::ZERO,
            wary: 0,
        };
        adapter.format = adapter.allowed(guess);
        adapter
    }

    /// Keeps to the wanted format from now on.
    pub fn fix(&mut self) {
        (self.format, self.fixed) = (self.wanted, true);
    }

    /// The format to encode now.
    pub fn format(&self) -> Format {
        self.format
    }

    /// Notes how long a frame took. At the end of each window, decides.
    pub fn note(&mut self, work: TimeDelta) -> Option<Assessment> {
        let span = TimeDelta::secs(1.0 / self.format.fps);
        self.loads.push(work / span);
        self.elapsed += work.max(span);
        if self.elapsed < WINDOW || self.loads.len() < 3 {
            return None;
        }
        self.loads.sort_by(f64::total_cmp);
        let load = self.loads[self.loads.len() / 2];
        (self.loads, self.elapsed) = (Vec::new(), TimeDelta::ZERO);

        let room = (COMFORTABLE / load.max(0.001)).sqrt();
        let (before, comfortable) = (self.format, self.format.width as f64 * room);
        if load > OVERLOADED || (room >= WORTH_GROWING && self.wary == 0) {
            self.format = self.allowed(comfortable);
        }
        if load > OVERLOADED || (self.wary > 0 && room < WORTH_GROWING) {
            self.wary = CALM_WINDOWS;
        } else {
            self.wary = self.wary.saturating_sub(1);
        }
        let capacity = Format { width: round(comfortable), ..self.wanted };
        Some(Assessment { load, capacity, changed: self.format != before })
    }

    /// The widest format within `width` and the wanted one, or else the narrowest that works.
    fn allowed(&self, width: f64) -> Format {
        let narrower = (round(width)..self.wanted.width).step_by(WIDTH_STEP);
        let mut formats = narrower.map(|width| Format { width, ..self.wanted });
        formats.find(|format| !self.fixed && format.check().is_ok()).unwrap_or(self.wanted)
    }
}

fn round(width: f64) -> usize {
    (width as usize / WIDTH_STEP).max(1) * WIDTH_STEP
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sphere::{Layout, Projection};

    use super::*;

    const LAYOUT: Layout = Layout::grid(Projection::Erp, 8, 4);
    const WANTED: Format = Format { layout: LAYOUT, width: 3840, fps: 30.0, top_rate: None };

    /// Runs frames on a machine that needs `ms_at_4k` for one of 4K. Returns each new width.
    fn run(adapter: &mut ResolutionAdapter, frames: usize, ms_at_4k: f64) -> Vec<usize> {
        let frame = |_| {
            let share = (adapter.format().width as f64 / 3840.0).powi(2);
            let assessment = adapter.note(TimeDelta::secs(ms_at_4k * share / 1000.0))?;
            assessment.changed.then(|| adapter.format().width)
        };
        (0..frames).filter_map(frame).collect()
    }

    #[test]
    fn a_slow_machine_shrinks_once_and_grows_back_only_after_a_long_calm() {
        let mut adapter = ResolutionAdapter::new(WANTED, 64);
        assert_eq!(run(&mut adapter, 3000, 90.0), [1920]);
        assert_eq!(run(&mut adapter, 600, 10.0), [0; 0]);
        assert_eq!(run(&mut adapter, 600, 10.0), [3840]);
    }

    #[test]
    fn a_first_guess_that_was_too_low_is_put_right_at_once() {
        let mut adapter = ResolutionAdapter::new(WANTED, 2);
        assert_eq!(adapter.format().width, 2880);
        assert_eq!(run(&mut adapter, 50, 10.0), [3840]);
    }

    #[test]
    fn a_hiccup_changes_nothing() {
        let mut adapter = ResolutionAdapter::new(WANTED, 64);
        for (frames, ms) in [(20, 20.0), (1, 2000.0), (100, 20.0)] {
            assert_eq!(run(&mut adapter, frames, ms), [0; 0]);
        }
    }

    #[test]
    fn it_stops_at_the_smallest_tiles_and_a_fixed_size_stays() {
        assert_eq!(run(&mut ResolutionAdapter::new(WANTED, 64), 100, 1e5), [384]);
        let mut fixed = ResolutionAdapter::new(WANTED, 1);
        fixed.fix();
        assert_eq!((run(&mut fixed, 100, 1e5), fixed.format()), (vec![], WANTED));
    }
}
