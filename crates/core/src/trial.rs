//! Switches for rival designs, to compare them in the simulator: `TRIAL=ask=30,side=24`.

use std::sync::LazyLock;

/// A side track's number is its main track's plus this, so grids of up to 32 tiles can have them.
pub const SIDE_OFFSET: u16 = 96;

/// Everything is off at 0.
#[derive(Debug, Default)]
pub struct Trial {
    /// The playout delay in milliseconds.
    pub delay: u32,
    /// How many keyframes a second a camera makes on request.
    pub ask: u32,
    /// Requests open side tracks, at most this many at a time, and leave the main tracks alone.
    pub side: u32,
    /// Tiles outside the focus wait for the keyframe that they asked for.
    pub wait: u32,
    /// Parity covers 1: the base; 2: and chains; 3: all that a resend would be too late for.
    pub cover: u32,
    /// One parity packet covers at most this many packets.
    pub group: u32,
    /// Neighbouring packets are dealt among this many groups.
    pub stride: u32,
    /// What a viewer has lost is not sent again.
    pub no_resend: u32,
}

/// The switches of this process.
pub static TRIAL: LazyLock<Trial> = LazyLock::new(|| {
    let mut trial = Trial { group: 4, stride: 1, ..Trial::default() };
    for (name, value) in
        std::env::var("TRIAL").unwrap_or_default().split(',').filter_map(|it| it.split_once('='))
    {
        *match name {
            "delay" => &mut trial.delay,
            "ask" => &mut trial.ask,
            "side" => &mut trial.side,
            "wait" => &mut trial.wait,
            "cover" => &mut trial.cover,
            "group" => &mut trial.group,
            "stride" => &mut trial.stride,
            "no_resend" => &mut trial.no_resend,
            _ => panic!("no switch is called {name}"),
        } = value.parse().expect("a number");
    }
    trial
});
