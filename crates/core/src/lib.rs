//! Camera, relay and viewer as state machines: time and messages in, messages and deadlines out.
//!
//! Nothing here touches a socket, a clock or a disk, so the same code runs in a relay process and
//! in the simulator. `ARCHITECTURE.md` follows one unit through these modules.

pub mod access;
pub mod admission;
pub mod atlas;
pub mod cache;
pub mod call;
pub mod camera;
mod door;
mod extreme;
pub mod feed;
mod frames;
pub mod hop;
pub mod machine;
pub mod member;
pub mod outlet;
pub mod placement;
pub mod quantity;
pub mod recording;
pub mod relay;
#[cfg(test)]
mod sample;
pub mod screen;
pub mod spacing;
pub mod sphere;
pub mod take;
pub mod trunk;
pub mod unit;
pub mod viewer;
pub mod wire;

/// A constant of the policy that is still being chosen: `PANORELAY_K_NAME` overrides it.
macro_rules! knob {
    ($name:ident, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f32> = std::sync::LazyLock::new(|| {
            let value = std::env::var(concat!("PANORELAY_K_", stringify!($name)));
            value.ok().and_then(|value| value.parse().ok()).unwrap_or($default)
        });
        *VALUE
    }};
}
pub(crate) use knob;
