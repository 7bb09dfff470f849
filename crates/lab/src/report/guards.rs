//! The conditions under which a figure counts.

use serde::{Serialize, Serializer};

/// Every guard with its name, in the order of `docs/dev/measuring.md`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Guards(pub Vec<(&'static str, Guard)>);

impl Guards {
    /// Each measure from the cohort in which it is nearest to failing, or farthest beyond.
    pub fn worst<'a>(cohorts: impl Iterator<Item = &'a Self>) -> Self {
        let worse = |(a, b): (&Measure, &Measure)| Measure {
            waived_share: a.waived_share.max(b.waived_share),
            ..if b.slack() < a.slack() { *b } else { *a }
        };
        let combine = |ours: Self, theirs: Self| {
            let guards = ours.0.iter().zip(&theirs.0).map(|((name, ours), (_, theirs))| {
                (*name, Guard::new(ours.measures.iter().zip(&theirs.measures).map(worse).collect()))
            });
            Self(guards.collect())
        };
        cohorts.cloned().reduce(combine).unwrap_or_default()
    }

    /// The names of the guards that do not hold.
    pub fn failed(&self) -> Vec<&'static str> {
        self.0.iter().filter(|(_, guard)| !guard.ok).map(|&(name, _)| name).collect()
    }

    /// The names of the guards that were waived.
    pub fn waived(&self) -> Vec<&'static str> {
        self.0.iter().filter(|(_, guard)| guard.waived).map(|&(name, _)| name).collect()
    }
}

impl Serialize for Guards {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, guard)| (name, guard)))
    }
}

/// One guard.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Guard {
    /// Whether all its measures are within their limits.
    pub ok: bool,
    /// Whether one of its measures was waived, for some or all of the time.
    pub waived: bool,
    /// Its first measure's value; 0 if there was nothing to measure.
    pub value: f64,
    /// The guard's one or two measures.
    pub measures: Vec<Measure>,
}

impl Guard {
    /// A guard that holds if all these measures do.
    pub fn new(measures: Vec<Measure>) -> Self {
        let value = measures.first().and_then(|measure| measure.value).unwrap_or(0.0);
        let waived = measures.iter().any(|measure| measure.waived_share > 0.0);
        Self { ok: measures.iter().all(|measure| measure.ok), waived, value, measures }
    }
}

/// One figure with a limit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Measure {
    /// The measure's name.
    pub name: &'static str,
    /// Whether it is within its limit.
    pub ok: bool,
    /// None if the run had nothing of the kind, or all of it was waived.
    pub value: Option<f64>,
    /// The share of the time for which it was waived. The value is of the rest.
    pub waived_share: f64,
    /// The limit that the value must keep.
    #[serde(flatten)]
    pub limit: Limit,
}

impl Measure {
    /// Holds a value against a limit.
    pub fn new(name: &'static str, value: Option<f64>, limit: Limit) -> Self {
        let measure = Self { name, ok: true, value, waived_share: 0.0, limit };
        Self { ok: measure.slack() >= 0.0, ..measure }
    }

    fn slack(&self) -> f64 {
        match (self.value, self.limit) {
            (None, _) => f64::INFINITY,
            (Some(value), Limit::AtMost(limit)) => limit - value,
            (Some(value), Limit::AtLeast(limit)) => value - limit,
        }
    }
}

/// A bound on a figure.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    /// An upper bound.
    AtMost(f64),
    /// A lower bound.
    AtLeast(f64),
}
