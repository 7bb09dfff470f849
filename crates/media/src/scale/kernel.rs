//! The coefficients that scale one axis.

use std::collections::HashMap;
use std::ops::Range;
use std::rc::Rc;

use super::filter::{Axis, Filter};

/// A thread forgets its kernels when it has this many. A take needs a few hundred.
const MAX_KERNELS: usize = 1024;

/// Each sample that is made is a weighted sum of a run of the source's.
pub struct Kernel {
    /// Where each run starts.
    pub starts: Vec<usize>,
    /// Half the length of a run. It is 0 if samples are only copied.
    pub pairs: usize,
    /// The weights of all runs, two at a time, and then the same two again to fill 32 bits.
    pub weights: Vec<[i8; 4]>,
    /// The weights of a run add up to 2 to this power.
    pub bits: u32,
}

impl Kernel {
    /// None if the source is shorter than a run.
    fn new(Axis { from, part: [first, last], to }: Axis, filter: Filter) -> Option<Self> {
        let step = (last - first) / to as f64;
        if step == 1.0 && first.fract() == 0.0 {
            let starts = Vec::from_iter(first as usize..last as usize);
            return Some(Self { starts, pairs: 0, weights: Vec::new(), bits: 1 });
        }
        let stretch = step.max(1.0);
        let pairs = (filter.support() * stretch).ceil() as usize;
        let latest = from.checked_sub(2 * pairs)?;
        let (mut starts, mut exact) = (Vec::new(), Vec::new());
        for nth in 0..to {
            let centre = first + (nth as f64 + 0.5) * step - 0.5;
            let start = ((centre - filter.support() * stretch + 1.0) as usize).min(latest);
            let weight = |at: usize| filter.weight((at as f64 - centre) / stretch);
            exact.extend((start..start + 2 * pairs).map(weight));
            starts.push(start);
        }
        let with = |bits| {
            let runs = exact.chunks(2 * pairs).flat_map(|run| rounded(run, bits));
            Some((runs.collect::<Option<_>>()?, bits))
        };
        let (weights, bits) = (1..i8::BITS).rev().find_map(with)?;
        Some(Self { starts, pairs, weights, bits })
    }

    /// The source's samples that are read.
    pub fn span(&self) -> Range<usize> {
        self.starts[0]..self.starts[self.starts.len() - 1] + (2 * self.pairs).max(1)
    }

    /// The weights of the `nth` sample that is made.
    pub fn weights_of(&self, nth: usize) -> &[[i8; 4]] {
        &self.weights[nth * self.pairs..][..self.pairs]
    }
}

/// A run's weights as integers that add up to exactly 2 to the power of `bits`. A pair is none if its
/// products with two samples could overflow 16 bits.
fn rounded(run: &[f64], bits: u32) -> impl Iterator<Item = Option<[i8; 4]>> {
    let (factor, mut owed) = (f64::from(1 << bits) / run.iter().sum::<f64>(), 0.0);
    run.as_chunks::<2>().0.iter().map(move |pair| {
        let [one, two] = pair.map(|weight| {
            owed += weight * factor;
            let whole = f64::round(owed);
            owed -= whole;
            whole as i32
        });
        i16::try_from((one.max(0) + two.max(0)) * i32::from(u8::MAX)).ok()?;
        let (one, two) = (one.try_into().ok()?, two.try_into().ok()?);
        Some([one, two, one, two])
    })
}

/// An [`Axis`], with its edges as bits, and a filter.
type Key = (usize, usize, [u64; 2], Filter);

/// The kernels that a thread has used.
#[derive(Default)]
pub struct Kernels(HashMap<Key, Option<Rc<Kernel>>>);

impl Kernels {
    pub fn get(&mut self, axis: Axis, filter: Filter) -> Option<Rc<Kernel>> {
        if self.0.len() == MAX_KERNELS {
            self.0.clear();
        }
        let key = (axis.from, axis.to, axis.part.map(f64::to_bits), filter);
        self.0.entry(key).or_insert_with(|| Kernel::new(axis, filter).map(Rc::new)).clone()
    }
}
