//! What `watch` prints: a live map of the tiles on a terminal, and otherwise a line each second.

use std::io::{self, Write};

use console::{Term, style};
use panorelay_proto::call::CallName;
use panorelay_proto::sphere::Layout;
use panorelay_proto::unit::Level;
use panorelay_proto::units::{Time, TimeDelta};

use super::sight::{Sight, State, Summary};

const MAP_EVERY: TimeDelta = TimeDelta::ms(100);
const LINE_EVERY: TimeDelta = TimeDelta::secs(1.0);
/// The map is about this many characters across, and so many down.
const MAP_SIZE: [usize; 2] = [64, 12];

pub struct Display {
    call: CallName,
    json: bool,
    term: Term,
    next: Time,
    /// How many lines the last map took.
    drawn: usize,
}

impl Display {
    pub fn new(call: CallName, json: bool) -> Self {
        Self { call, json, term: Term::buffered_stdout(), next: Time(0), drawn: 0 }
    }

    /// Prints, if it is time to.
    pub fn update(&mut self, now: Time, sight: &Sight) -> io::Result<()> {
        if now < self.next {
            return Ok(());
        }
        let (summary, live) = (&sight.summary, self.term.is_term() && !self.json);
        self.next = now + if live { MAP_EVERY } else { LINE_EVERY };
        if live {
            self.draw(sight)?;
        } else if self.json {
            writeln!(self.term, "{}", serde_json::to_string(summary)?)?;
        } else {
            writeln!(self.term, "{:4.0} s  {}; {}", summary.seconds, path(summary), flow(summary))?;
        }
        self.term.flush()
    }

    /// Prints the totals.
    pub fn finish(&mut self, Sight { summary, .. }: &Sight) -> io::Result<()> {
        if self.json {
            writeln!(self.term, "{}", serde_json::to_string(summary)?)?;
        } else if summary.frames > 0 {
            let ended = if summary.state == State::Ended { "The call has ended. " } else { "" };
            writeln!(self.term, "{ended}{}", totals(summary))?;
        }
        self.term.flush()
    }

    fn draw(&mut self, sight: &Sight) -> io::Result<()> {
        let summary = &sight.summary;
        let mut lines = vec![format!("{}  {}", style(&self.call).bold(), path(summary))];
        if let Some(layout) = sight.layout {
            let key = [None, Some(Level::Low), Some(Level::Middle), Some(Level::Top)];
            let [base, low, middle, top] = key.map(|level| shade(level, 2));
            lines.extend(map(layout, sight));
            lines.push(format!("{base} base  {low} low  {middle} middle  {top} top  + gaze"));
            lines.push(flow(summary));
        }
        self.term.clear_last_lines(self.drawn)?;
        self.drawn = lines.len();
        let width = self.term.size().1.into();
        lines
            .iter()
            .try_for_each(|line| self.term.write_line(&console::truncate_str(line, width, "")))
    }
}

/// The picture, with each tile shaded by its level.
fn map(layout: Layout, sight: &Sight) -> impl Iterator<Item = String> {
    let fit = |room: usize, cells: usize| (room / cells).max(1) * cells;
    let columns = layout.rows().map(|row| row.tiles.len()).max().unwrap_or(1);
    let (width, height) = (fit(MAP_SIZE[0], columns), fit(MAP_SIZE[1], layout.rows().count()));
    let [across, down] = layout.projection.place(sight.summary.gaze.direction());
    let cell = |share: f32, cells: usize| ((share * cells as f32) as usize).min(cells - 1);
    let gaze = (cell(across, width), cell(down, height));
    (0..height).map(move |y| {
        let character = |x| {
            let place = [(x as f32 + 0.5) / width as f32, (y as f32 + 0.5) / height as f32];
            match sight.levels.get(layout.tile_at_place(place).index()) {
                _ if (x, y) == gaze => style("+").bold().reverse().to_string(),
                level => shade(level.copied().flatten(), 1),
            }
        };
        (0..width).map(character).collect()
    })
}

fn shade(level: Option<Level>, width: usize) -> String {
    let shade = |character: &str| style(character.repeat(width));
    let styled = match level {
        None => shade("·").dim(),
        Some(Level::Low) => shade("░").red(),
        Some(Level::Middle) => shade("▒").yellow(),
        Some(Level::Top) => shade("█").green(),
    };
    styled.to_string()
}

fn path(summary: &Summary) -> String {
    match (summary.state, summary.relay, summary.standby) {
        (State::Watching, Some(relay), Some(standby)) => {
            format!("relay {relay}, standby {standby}")
        }
        (State::Watching, Some(relay), None) => format!("relay {relay}, no standby"),
        (state, ..) => state.to_string(),
    }
}

fn flow(summary: &Summary) -> String {
    let Summary { frame: Some(frame), fps, mbps, tiles: [low, middle, top], .. } = summary else {
        return "no picture yet".into();
    };
    format!(
        "frame {frame}, {fps} frames/s, {mbps:.1} Mbit/s, tiles {top} top {middle} middle {low} low"
    )
}

fn totals(summary: &Summary) -> String {
    let Summary { frames, seconds, longest_gap_ms, moves, .. } = summary;
    let sharp = 100.0 * summary.sharp_frames as f64 / *frames as f64;
    format!(
        "{frames} frames in {seconds:.0} s, {sharp:.1}% sharp at the gaze. \
         Longest gap {longest_gap_ms:.0} ms. Changes of relay: {moves}."
    )
}
