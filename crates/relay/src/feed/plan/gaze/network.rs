//! A perceptron with two hidden layers, which says how far a view will have moved at a few moments.
//!
//! `scripts/train_gaze.py` made its weights, from made-up turns and from the heads that Nasrabadi et al.
//! recorded (MMSys 2019, MIT licence).

pub const INPUTS: usize = 23;
const HIDDEN: usize = 48;
/// The moments that it forecasts.
pub const AHEAD_S: [f32; 5] = [0.075, 0.15, 0.275, 0.5, 0.9];
const OUTPUTS: usize = 5 * AHEAD_S.len();

const WEIGHT_BYTES: &[u8] = include_bytes!("weights.f32");
/// For each layer, a row for each of its inputs and then one of biases.
static WEIGHTS: [f32; (INPUTS + HIDDEN + 2) * HIDDEN + (HIDDEN + 1) * OUTPUTS] = {
    let (mut weights, mut index) = ([0.0; WEIGHT_BYTES.len() / 4], 0);
    while index < weights.len() {
        weights[index] = f32::from_le_bytes(WEIGHT_BYTES.as_chunks().0[index]);
        index += 1;
    }
    weights
};

/// What is expected of a view by one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Expectation {
    /// How far it has moved, in yaw and pitch.
    pub moved_deg: [f32; 2],
    /// The scale of the error in each, as of Student's t with two degrees of freedom.
    pub spread_deg: [f32; 2],
    /// The chance that it is slow enough then for detail to be seen.
    pub dwell: f32,
}

/// The expected course of a view, from its newest sample on.
#[derive(Clone, Copy, Debug, Default)]
pub struct Course([Expectation; AHEAD_S.len()]);

impl Course {
    /// Runs the network. `side` is -1 if the inputs are those of the view's mirror image.
    pub fn new(inputs: &[f32; INPUTS], side: f32) -> Self {
        let weights = &mut &WEIGHTS[..];
        let first = layer::<HIDDEN>(inputs, weights).map(|sum| sum.max(0.0));
        let second = layer::<HIDDEN>(&first, weights).map(|sum| sum.max(0.0));
        // A viewer may report any speed at all.
        let outputs = layer::<OUTPUTS>(&second, weights).map(|sum| sum.clamp(-9.0, 9.0));
        Self(std::array::from_fn(|moment| {
            let [yaw, pitch, wide, tall, dwell] = outputs.as_chunks().0[moment];
            Expectation {
                moved_deg: [yaw * side, pitch].map(|it| 5.0 * it * (1.0 + it.abs())),
                spread_deg: [wide, tall].map(|it| 0.5 + it * it),
                dwell: dwell.clamp(0.0, 1.0),
            }
        }))
    }

    /// Interpolates between the moments that the network gives.
    pub fn at(&self, ahead_s: f32) -> Expectation {
        let next = AHEAD_S[..AHEAD_S.len() - 1].partition_point(|&it| it < ahead_s);
        let start = (0.0, Expectation { dwell: self.0[0].dwell, ..Expectation::default() });
        let (from_s, from) = next.checked_sub(1).map_or(start, |it| (AHEAD_S[it], self.0[it]));
        let (to, part) = (self.0[next], ((ahead_s - from_s) / (AHEAD_S[next] - from_s)).min(1.0));
        let between = |from: f32, to: f32| from + (to - from) * part;
        Expectation {
            moved_deg: [0, 1].map(|axis| between(from.moved_deg[axis], to.moved_deg[axis])),
            spread_deg: [0, 1].map(|axis| between(from.spread_deg[axis], to.spread_deg[axis])),
            dwell: between(from.dwell, to.dwell),
        }
    }
}

/// The sums of the next layer, whose weights are taken off the front of `weights`.
fn layer<const N: usize>(inputs: &[f32], weights: &mut &[f32]) -> [f32; N] {
    let rows = weights.as_chunks::<N>().0;
    *weights = &weights[(inputs.len() + 1) * N..];
    let mut sums = rows[inputs.len()];
    // Many hidden units are off. They are left out without a branch, since no processor predicts which.
    let (mut active, mut count) = ([0; HIDDEN], 0);
    for (place, &input) in inputs.iter().enumerate() {
        active[count] = place as u8;
        count += usize::from(input != 0.0);
    }
    for place in active[..count].iter().map(|&place| usize::from(place)) {
        let (input, row) = (inputs[place], &rows[place]);
        for index in 0..N {
            sums[index] += input * row[index];
        }
    }
    sums
}
