//! Notices pictures that keep falling behind their sound, long before they are far behind.

/// The lag is judged by its least in windows of this length, which evens out the interleaving of the tracks.
const WINDOW_S: f64 = 1.75;
/// How much it must grow from one to the next: half as much again as a drift that the clock follows.
const LEAST_RISE_S: f64 = 1.5 * super::MAX_DRIFT * WINDOW_S;

/// The least lag in each of the latest windows.
#[derive(Clone, Default)]
pub struct Creep {
    /// When the present window ends, and its least so far.
    open: Option<(f64, f64)>,
    /// Those of the two before it, oldest first.
    earlier: [Option<f64>; 2],
}

impl Creep {
    /// Takes the lag of the next picture, and says whether it has now risen twice in a row. A sender whose
    /// pictures have just become later makes it rise only once.
    pub fn see(&mut self, now_s: f64, lag_s: f64) -> bool {
        let whole = self.open.take_if(|(end_s, _)| now_s >= *end_s);
        let (_, least_s) = self.open.get_or_insert((now_s + WINDOW_S, lag_s));
        *least_s = least_s.min(lag_s);
        let Some((_, third)) = whole else { return false };
        let [first, second] = self.earlier;
        self.earlier = [second, Some(third)];
        first
            .zip(second)
            .is_some_and(|(first, second)| (second - first).min(third - second) > LEAST_RISE_S)
    }
}
