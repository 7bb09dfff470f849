//! The page's plots, as inline SVG that its style sheet colours.

use panorelay_proto::units::{Rate, Time};

use super::IN_TIME;
use super::data::{RECEIVED_OVER, Sample, SampleFrame};
use crate::histogram::Histogram;

const WIDTH: f64 = 1000.0;
/// Room for labels, to the left and below.
const LEFT: f64 = 52.0;
const BELOW: f64 = 22.0;
/// Room for the ends of labels, to the right and above.
const MARGIN: f64 = 10.0;
/// Turn-to-sharp is plotted until it is given up.
const LONGEST_MS: f64 = 2000.0;

/// A rectangle of data, drawn upon.
struct Plot {
    x: [f64; 2],
    y: [f64; 2],
    height: f64,
    marks: String,
}

impl Plot {
    fn new(x: [f64; 2], y: [f64; 2], height: f64) -> Self {
        Self { x, y, height, marks: String::new() }
    }

    /// Over a viewer's stay, in seconds.
    fn over_time(sample: &Sample, y: [f64; 2], height: f64) -> Self {
        let mut plot = Self::new(sample.stay.map(secs), y, height);
        for at in ticks(plot.x, 10.0) {
            plot.column(at, &format!("{at} s"));
        }
        plot
    }

    fn place(&self, [x, y]: [f64; 2]) -> [f64; 2] {
        let share =
            |value: f64, [from, to]: [f64; 2]| ((value - from) / (to - from)).clamp(0.0, 1.0);
        let (width, height) = (WIDTH - LEFT - 3.0 * MARGIN, self.height - BELOW - MARGIN);
        [LEFT + width * share(x, self.x), MARGIN + height * (1.0 - share(y, self.y))]
    }

    fn line(&mut self, class: &str, points: impl IntoIterator<Item = [f64; 2]>) {
        let places = points.into_iter().map(|point| self.place(point));
        let points: String = places.map(|[x, y]| format!("{x:.1},{y:.1} ")).collect();
        self.marks += &format!(r#"<polyline class="{class}" points="{points}"/>"#);
    }

    /// Each value holds until the next, and the last until `end`.
    fn steps(&mut self, class: &str, points: &[[f64; 2]], end: f64) {
        let ends = points.iter().skip(1).map(|[x, _]| *x).chain([end]);
        self.line(class, points.iter().zip(ends).flat_map(|(&[x, y], end)| [[x, y], [end, y]]));
    }

    fn block(&mut self, class: &str, [left, right]: [f64; 2], [one, other]: [f64; 2]) {
        let ([x, y0], [end, y1]) = (self.place([left, one]), self.place([right, other]));
        let (y, width, height) = (y0.min(y1), (end - x).max(1.0), (y0 - y1).abs());
        self.marks += &format!(
            r#"<rect class="{class}" x="{x:.1}" y="{y:.1}" width="{width:.1}" height="{height:.1}"/>"#
        );
    }

    fn column(&mut self, x: f64, label: &str) {
        self.line("grid", self.y.map(|y| [x, y]));
        let ([x, _], y) = (self.place([x, 0.0]), self.height - 5.0);
        self.marks += &format!(r#"<text x="{x:.1}" y="{y}" text-anchor="middle">{label}</text>"#);
    }

    fn row(&mut self, y: f64, label: &str) {
        self.line("grid", self.x.map(|x| [x, y]));
        let (x, y) = (LEFT - 7.0, self.place([0.0, y])[1] + 4.0);
        self.marks += &format!(r#"<text x="{x}" y="{y:.1}" text-anchor="end">{label}</text>"#);
    }

    fn svg(self) -> String {
        format!(r#"<svg viewBox="0 0 {WIDTH} {}" role="img">{}</svg>"#, self.height, self.marks)
    }
}

/// The share of turns that are still not sharp after each time, on a logarithmic scale.
pub fn distribution(turns: &[Histogram; 3]) -> String {
    // Square roots give the first 150 ms a fair part of the width, and keep zero on the plot.
    let mut plot = Plot::new([0.0, LONGEST_MS.sqrt()], [-3.0, 0.0], 300.0);
    for ms in [0.0, 20.0, 50.0, 150.0, 300.0, 500.0, 1000.0, LONGEST_MS] {
        plot.column(f64::sqrt(ms), &format!("{ms} ms"));
    }
    for percent in [100.0, 30.0, 10.0, 3.0, 1.0, 0.3, 0.1] {
        plot.row(f64::log10(percent / 100.0), &format!("{percent}%"));
    }
    plot.block("goal", [0.0, IN_TIME.as_ms().sqrt()], [-3.0, -2.0]);
    for (class, turns) in ["first", "second", "third"].into_iter().zip(turns).rev() {
        let (all, mut left) = (turns.count() as f64, turns.count());
        let points = turns.spans().map(|(took, count)| {
            left -= count;
            [took.as_ms().sqrt(), (left as f64 / all).max(1e-9).log10()]
        });
        let mut points: Vec<_> = [[0.0, 0.0]].into_iter().chain(points).collect();
        points.retain(|[x, _]| *x <= plot.x[1]);
        // The line ends where it leaves the plot, and does not run along its floor.
        let floor = points.iter().position(|[_, y]| *y < plot.y[0]);
        let end = floor.map_or(plot.x[1], |index| points[index][0]);
        points.truncate(floor.map_or(points.len(), |index| index + 1));
        if all > 0.0 {
            plot.steps(class, &points, end);
        }
    }
    plot.svg()
}

/// The link's true rate and the relay's estimate of it.
pub fn rates(sample: &Sample) -> String {
    let points = |rates: &[(Time, Rate)]| -> Vec<_> {
        rates.iter().map(|&(at, rate)| [secs(at), rate.as_mbps()]).collect()
    };
    let link = points(&sample.link);
    let highest = link.iter().map(|[_, mbps]| *mbps).fold(0.01, f64::max);
    let mut plot = Plot::over_time(sample, [0.0, highest * 1.25], 170.0);
    for mbps in ticks(plot.y, 4.0) {
        plot.row(mbps, &mbps.to_string());
    }
    for &[at, mbps] in &points(&sample.received) {
        plot.block("grade1", [at, at + RECEIVED_OVER.as_secs()], [0.0, mbps]);
    }
    plot.steps("first", &link, plot.x[1]);
    plot.line("second thin", points(&sample.estimates));
    plot.svg()
}

/// Yaw and pitch, with a bar for each turn that is as long as it took to become sharp.
pub fn gaze(sample: &Sample) -> String {
    let mut plot = Plot::over_time(sample, [-180.0, 180.0], 170.0);
    for degrees in [-180.0, -90.0, 0.0, 90.0, 180.0] {
        plot.row(degrees, &format!("{degrees}°"));
    }
    for &(at, took) in &sample.turns {
        let until = secs(at) + took.as_ms().min(LONGEST_MS) / 1e3;
        plot.block(if took > IN_TIME { "late" } else { "prompt" }, [secs(at), until], plot.y);
    }
    for (axis, class) in ["first", "second thin"].into_iter().enumerate() {
        let joined =
            |a: &SampleFrame, b: &SampleFrame| (a.gaze_deg[axis] - b.gaze_deg[axis]).abs() < 180.0;
        for frames in sample.frames.chunk_by(joined) {
            plot.line(
                class,
                frames.iter().map(|frame| [secs(frame.period[0]), frame.gaze_deg[axis]]),
            );
        }
    }
    plot.svg()
}

/// The level that the focus showed, against the level owed.
pub fn focus(sample: &Sample) -> String {
    let mut plot = Plot::over_time(sample, [0.0, 3.2], 110.0);
    for (grade, name) in (0..).zip(["base", "low", "middle", "top"]) {
        plot.row(f64::from(grade), name);
    }
    for (period, grade) in runs(sample, |frame| frame.focus_grade) {
        plot.block(&format!("grade{grade}"), period, [0.0, grade.into()]);
    }
    let owed =
        runs(sample, |frame| frame.owed_grade).map(|([from, _], grade)| [from, grade.into()]);
    plot.steps("second", &owed.collect::<Vec<_>>(), plot.x[1]);
    plot.svg()
}

/// Each tile's level, one tile to a row.
pub fn tiles(sample: &Sample) -> String {
    let tiles = sample.frames.first().map_or(1, |frame| frame.grades.len());
    let mut plot = Plot::over_time(sample, [tiles as f64, 0.0], 260.0);
    for tile in (0..tiles).step_by(tiles.div_ceil(4)) {
        plot.row(tile as f64, &format!("tile {tile}"));
    }
    for tile in 0..tiles {
        for (period, grade) in
            runs(sample, |frame| frame.grades[tile]).filter(|&(_, grade)| grade > 0)
        {
            plot.block(&format!("grade{grade}"), period, [tile as f64, tile as f64 + 0.85]);
        }
    }
    plot.svg()
}

/// Each period over which a grade stays the same.
fn runs(
    sample: &Sample,
    grade: impl Fn(&SampleFrame) -> u8 + Copy,
) -> impl Iterator<Item = ([f64; 2], u8)> {
    let runs = sample.frames.chunk_by(move |a, b| grade(a) == grade(b));
    runs.map(move |run| {
        ([run[0].period[0], run[run.len() - 1].period[1]].map(secs), grade(&run[0]))
    })
}

/// Round values within a range: about so many, or fewer.
fn ticks([from, to]: [f64; 2], count: f64) -> impl Iterator<Item = f64> {
    let least = ((to - from) / count).max(1e-3);
    let decade = 10_f64.powf(least.log10().floor());
    let step =
        [1.0, 2.0, 5.0].into_iter().find(|step| step * decade >= least).unwrap_or(10.0) * decade;
    ((from / step).ceil() as i64..=(to / step) as i64)
        .map(move |n| (n as f64 * step * 1e3).round() / 1e3)
}

fn secs(at: Time) -> f64 {
    at.0 as f64 / 1e6
}
