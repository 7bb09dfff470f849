//! The constants of planning. `journal/planner.md` has the measurements behind them.

use panorelay_proto::quantity::TimeDelta;

panorelay_proto::params! {
    /// Which tiles a viewer is sent, at which levels, and in which order.
    "planner" {
        /// The time constant with which a slow movement of the view dies away.
        damping: TimeDelta = TimeDelta::ms(750),
        /// How much farther a movement is expected to go, however fast it is.
        reach_deg: f32 = 80.0,
        /// How fast the view strays sideways from its forecast, even from rest.
        stray_deg_s: f32 = 10.0,
        /// The forecast's further error, as a share of the distance that it predicts.
        stray_share: f32 = 0.2,
        /// How much less the view strays up and down than sideways.
        nod_share: f32 = 0.5,
        /// Above this speed the picture is a blur, and the view is taken to be passing through.
        blur_deg_s: f32 = 150.0,
        /// The share of the focus from which a tile counts as looked at.
        noticeable_share: f32 = 0.03,
        /// A tile that is less likely than this to be looked at, or seen, is not sent for it.
        least_chance: f32 = 0.1,
        /// What a tile's share of the viewport counts for, beside the chance that it is looked at.
        view_weight: f32 = 1.0,
        /// How many times more a visible tile counts while the view rests, when a fall would be seen.
        rest_weight: f32 = 2.0,
        /// How much of the link the base and the focus may take, wherever the view turns.
        focus_fill: f32 = 0.78,
        /// How much of it may be filled to cover the viewport and the margin of the focus.
        cover_fill: f32 = 1.0,
        /// How much of it may be filled with higher levels. The rest is left for turns.
        spare_fill: f32 = 0.6,
        /// How much fuller the link may get before a tile loses a level that it has.
        hysteresis: f32 = 0.1,
        /// How long a bandwidth must last before the focus rises to it.
        rise_after: TimeDelta = TimeDelta::ms(150),
        /// How long a bandwidth must last before it is spent on anything else.
        trust_after: TimeDelta = TimeDelta::ms(1500),
        /// How much later a unit counts as due, for each halving of its worth.
        patience: TimeDelta = TimeDelta::ms(60),
        /// TUNE
        x_idle: f32 = 0.06,
        /// TUNE
        x_optimism: TimeDelta = TimeDelta::ms(3),
        /// TUNE
        x_stay: TimeDelta = TimeDelta::ms(120),
        /// TUNE
        x_ready: f32 = 0.3,
        /// TUNE
        x_soon: f32 = 0.2,
        /// TUNE
        x_later: f32 = 0.5,
        /// TUNE
        x_urgent: TimeDelta = TimeDelta::ms(550),
        /// TUNE
        x_insure: f32 = 0.7,
        /// TUNE
        x_jump: f32 = 0.2,
        /// TUNE
        x_wait: f32 = 1.0,
        /// TUNE
        x_mirror: f32 = 1.2,
        /// TUNE
        x_notice: f32 = 0.003,
        /// TUNE
        x_a: f32 = 0.0,
        /// TUNE
        x_b: f32 = 0.0,
        /// TUNE
        x_fh: f32 = 0.02,
        /// TUNE
        x_present: f32 = 1.1,
        /// TUNE
        x_rise: f32 = 0.1,
        /// TUNE
        x_fall: TimeDelta = TimeDelta::ms(60),
        /// TUNE
        x_ownwait: TimeDelta = TimeDelta::ms(400),
        /// TUNE
        x_head: TimeDelta = TimeDelta::ms(235),
        /// TUNE
        x_hs: f32 = 4.0,
        /// TUNE
        x_nom: f32 = 0.0,
        /// TUNE
        x_seq: f32 = 0.0,
        /// TUNE
        x_tie: f32 = 0.4,
        /// TUNE
        x_dup: f32 = 0.0,
        /// TUNE
        x_calm: TimeDelta = TimeDelta::ms(1000),
        /// TUNE
        x_iw: f32 = 0.006,
        /// TUNE
        x_unsteady: f32 = 1.2,
        /// TUNE
        x_bridge: f32 = 0.2,
        /// TUNE
        x_c: f32 = 0.0,
    }
}
