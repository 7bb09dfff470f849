//! The constants of a policy, as one documented struct that an experiment can override.
//!
//! Overrides work as WebRTC's field trials do: they are given on the command line
//! (`--set planner.horizon=300ms`), apply to the whole process, and are fixed before any state
//! machine runs. A process without overrides reads the defaults.

use std::sync::OnceLock;

use crate::units::{Rate, TimeDelta};

/// Declares a policy's `Params`, a function `params()` that returns those in force, and `POLICY`,
/// through which [`apply`] overrides them.
///
/// ```
/// panorelay_proto::params! {
///     /// When to give up on a peer.
///     "dialer" {
///         /// Connection attempts before giving up.
///         attempts: u32 = 3,
///     }
/// }
/// assert_eq!(params().attempts, 3);
/// ```
#[macro_export]
macro_rules! params {
    (
        $(#[doc = $summary:literal])+
        $policy:literal { $($(#[doc = $doc:literal])+ $name:ident: $type:ty = $default:expr,)+ }
    ) => {
        $(#[doc = $summary])+
        #[derive(Clone, Debug, PartialEq)]
        pub struct Params {
            $($(#[doc = $doc])+ pub $name: $type,)+
        }

        impl Params {
            /// The values that apply unless they are overridden.
            pub const DEFAULT: Self = Self { $($name: $default,)+ };
        }

        static OVERRIDDEN: std::sync::OnceLock<Params> = std::sync::OnceLock::new();

        /// The values in force in this process.
        #[inline]
        pub fn params() -> &'static Params {
            OVERRIDDEN.get().unwrap_or(&Params::DEFAULT)
        }

        /// Lists and overrides this policy's [`Params`].
        pub const POLICY: $crate::params::Policy = $crate::params::Policy {
            name: $policy,
            describe: || vec![$($crate::params::Description {
                name: stringify!($name),
                value: $crate::params::Value::show(&params().$name),
                doc: concat!($($doc),+).trim_start(),
            },)+],
            install: |overrides| {
                let mut params = Params::DEFAULT;
                for &(name, text) in overrides {
                    match name {
                        $(stringify!($name) => {
                            let bad = || format!("{}.{name} cannot be {text:?}", $policy);
                            params.$name = $crate::params::Value::read(text).ok_or_else(bad)?;
                        })+
                        _ => return Err(format!("{} has no parameter {name:?}", $policy)),
                    }
                }
                OVERRIDDEN.set(params).map_err(|_| format!("{} is set already", $policy))
            },
        };
    };
}

/// A parameter's name, and the text of its new value.
pub type Override<'a> = (&'a str, &'a str);

/// One policy's parameters, as [`params!`](crate::params!) exposes them.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// What precedes the dot in an override.
    pub name: &'static str,
    /// Lists every parameter.
    pub describe: fn() -> Vec<Description>,
    /// Fixes the parameters for this process, or says which override is wrong.
    pub install: fn(&[Override<'_>]) -> Result<(), String>,
}

/// One parameter, for people to read.
#[derive(Debug)]
pub struct Description {
    /// What follows the dot in an override.
    pub name: &'static str,
    /// The value in force, as an override would spell it.
    pub value: String,
    /// What it means.
    pub doc: &'static str,
}

static APPLIED: OnceLock<Vec<String>> = OnceLock::new();

/// Applies overrides of the form `policy.name=value`. A process does so once, at its start.
pub fn apply(policies: &[Policy], overrides: &[String]) -> Result<(), String> {
    let mut by_policy = vec![Vec::new(); policies.len()];
    for text in overrides {
        let parts = text.split_once('=').and_then(|(key, to)| Some((key.split_once('.')?, to)));
        let ((policy, name), value) = parts.ok_or(format!("{text:?} is not policy.name=value"))?;
        let index = policies.iter().position(|it| it.name == policy);
        by_policy[index.ok_or(format!("there is no policy {policy:?}"))?].push((name, value));
    }
    for (policy, overrides) in policies.iter().zip(by_policy) {
        if !overrides.is_empty() {
            (policy.install)(&overrides)?;
        }
    }
    APPLIED.set(overrides.to_vec()).map_err(|_| "parameters are set already".to_owned())
}

/// The overrides in force, to hand on to child processes and to name in a report.
pub fn applied() -> &'static [String] {
    APPLIED.get().map_or(&[], Vec::as_slice)
}

/// A type that a parameter may have.
pub trait Value: Sized {
    /// Parses a value from the command line.
    fn read(text: &str) -> Option<Self>;
    /// The inverse of [`Self::read`].
    fn show(&self) -> String;
}

macro_rules! plain_values {
    ($($type:ty),+) => {$(
        impl Value for $type {
            fn read(text: &str) -> Option<Self> {
                text.parse().ok()
            }
            fn show(&self) -> String {
                self.to_string()
            }
        }
    )+};
}

plain_values!(bool, u8, u16, u32, u64, usize, i8, i32, i64, f32, f64);

impl Value for TimeDelta {
    fn read(text: &str) -> Option<Self> {
        Some(Self((f64::read(text.strip_suffix("ms")?)? * 1e3).round() as i64))
    }
    fn show(&self) -> String {
        format!("{}ms", self.0 as f64 / 1e3)
    }
}

impl Value for Rate {
    fn read(text: &str) -> Option<Self> {
        Some(Self((f64::read(text.strip_suffix("mbps")?)? * 1e6).round() as i64))
    }
    fn show(&self) -> String {
        format!("{}mbps", self.0 as f64 / 1e6)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    crate::params! {
        /// A policy for this test.
        "retry" {
            /// Time between attempts.
            interval: TimeDelta = TimeDelta::ms(100),
            /// Whether the interval grows.
            backoff: bool = true,
        }
    }

    #[test]
    fn an_override_changes_one_parameter_and_a_wrong_one_changes_none() {
        let set = |text: &str| apply(&[POLICY], &[text.to_owned()]);
        for wrong in ["retry.interval", "retry.interval=5", "retry.pause=5ms", "dial.backoff=true"]
        {
            assert!(set(wrong).is_err(), "{wrong}");
        }
        assert_eq!(*params(), Params::DEFAULT);

        set("retry.interval=2.5ms").unwrap();
        assert_eq!(*params(), Params { interval: TimeDelta(2500), backoff: true });
        assert_eq!((POLICY.describe)()[0].value, "2.5ms");
        assert_eq!(applied(), ["retry.interval=2.5ms"]);
        assert!(set("retry.backoff=false").is_err());
    }
}
