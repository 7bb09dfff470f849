//! Recorded heads and links, read from folders of CSV files.

use std::path::Path;
use std::sync::Arc;

use panorelay_proto::units::Time;

use crate::scenario::BadInput;

/// Rows of `N` values each. There are at least two, at rising times from 0.
#[derive(Debug)]
pub struct Trace<const N: usize> {
    /// Each row's time.
    pub times: Vec<Time>,
    /// Each row's values.
    pub rows: Vec<[f32; N]>,
    end: Time,
}

impl<const N: usize> Trace<N> {
    /// A trace of these rows. There must be at least two, with times that rise from 0.
    pub(crate) fn new(times: Vec<Time>, rows: Vec<[f32; N]>) -> Self {
        Self { end: times[times.len() - 1], times, rows }
    }

    /// Reads every `.csv` file of a folder, in the order of their names.
    pub fn load_folder(folder: &Path) -> Result<Vec<Arc<Self>>, BadInput> {
        let blame = |path: &Path, why: String| BadInput(format!("{}: {why}", path.display()));
        let entries = folder.read_dir().map_err(|error| blame(folder, error.to_string()))?;
        let mut paths: Vec<_> = entries.flatten().map(|entry| entry.path()).collect();
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "csv"));
        paths.sort();
        if paths.is_empty() {
            return Err(blame(folder, "no .csv traces here".into()));
        }
        let load =
            |path: &Path| Self::parse(&std::fs::read_to_string(path).map_err(|e| e.to_string())?);
        paths.iter().map(|path| load(path).map(Arc::new).map_err(|why| blame(path, why))).collect()
    }

    /// Reads a heading, then rows of a time in milliseconds and `N` values.
    pub fn parse(text: &str) -> Result<Self, String> {
        let mut trace = Self { times: Vec::new(), rows: Vec::new(), end: Time(0) };
        let mut origin_ms = None;
        for (index, line) in text.lines().enumerate().skip(1).filter(|(_, l)| !l.trim().is_empty())
        {
            let blame = |why: &str| format!("line {}: {why}", index + 1);
            let (ms, row) = Self::parse_row(line)
                .ok_or_else(|| blame(&format!("expected {} numbers", N + 1)))?;
            let time = Time(((ms - *origin_ms.get_or_insert(ms)) * 1e3) as i64);
            match trace.times.last() {
                Some(&last) if time < last => return Err(blame("time goes back")),
                Some(&last) if time == last => {}
                _ => {
                    trace.times.push(time);
                    trace.rows.push(row);
                    trace.end = time;
                }
            }
        }
        if trace.rows.len() < 2 { Err("fewer than two rows".into()) } else { Ok(trace) }
    }

    fn parse_row(line: &str) -> Option<(f64, [f32; N])> {
        let sane = |number: &f64| number.abs() < 1e14;
        let mut numbers = line.split(',').map(|cell| cell.trim().parse().ok().filter(sane));
        let (ms, mut row) = (numbers.next()??, [0.0; N]);
        for value in &mut row {
            *value = numbers.next()?? as f32;
        }
        numbers.next().is_none().then_some((ms, row))
    }

    /// The time of the last row.
    pub fn end(&self) -> Time {
        self.end
    }

    /// The row that a time would fall in if all rows were evenly spaced, as they nearly are.
    pub fn row_near(&self, time: Time) -> usize {
        let last = self.times.len() - 1;
        ((time.0 as f64 / self.end().0 as f64 * last as f64) as usize).min(last)
    }

    /// The last row at or before a time, which is not negative.
    pub fn row_at(&self, time: Time) -> usize {
        // A short walk from a guess beats a binary search.
        let (mut row, last) = (self.row_near(time), self.times.len() - 1);
        while self.times[row] > time {
            row -= 1;
        }
        while row < last && self.times[row + 1] <= time {
            row += 1;
        }
        row
    }
}
