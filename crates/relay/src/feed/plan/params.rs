//! The constants of planning. `journal/planner.md` has the measurements behind them.

use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// Which tiles a viewer is sent, at which levels, and in which order.
    "planner" {
        /// How far ahead the view is forecast.
        horizon: TimeDelta = TimeDelta::ms(500),
        /// The time constant with which a slow movement of the view dies away.
        damping: TimeDelta = TimeDelta::ms(750),
        /// How much farther a movement is expected to go, however fast it is. Up to twice that while it
        /// gathers speed.
        reach_deg: f32 = 70.0,
        /// How fast the view strays sideways from its forecast, even from rest.
        stray_deg_s: f32 = 8.0,
        /// The forecast's further error, as a share of the distance that it predicts.
        stray_share: f32 = 0.15,
        /// How much less the view strays up and down than sideways.
        nod_share: f32 = 0.5,
        /// Above this speed the picture is a blur, and the view is taken to be passing through.
        blur_deg_s: f32 = 150.0,
        /// The share of the focus from which a tile counts as looked at.
        noticeable_share: f32 = 0.03,
        /// A tile that is less likely than this to be looked at, or seen, is not sent for that.
        least_chance: f32 = 0.06,
        /// A tile is due once its chance of being looked at is this share of the highest to come.
        ready_share: f32 = 0.3,
        /// What a tile's share of the viewport counts for, beside the chance that it is looked at.
        view_weight: f32 = 1.0,
        /// How many times more a visible tile counts while the view rests, when a fall would be seen.
        rest_weight: f32 = 2.0,
        /// How much of the link may go to one level for the whole focus, wherever the view turns.
        focus_fill: f32 = 0.85,
        /// The same where the camera measures errors. Tiles then rise above that level by their worth.
        measured_focus_fill: f32 = 0.4,
        /// How much of the link may be filled to cover the viewport and the margin of the focus.
        cover_fill: f32 = 1.0,
        /// How much of it may be filled with higher levels. The rest is left for turns.
        spare_fill: f32 = 0.7,
        /// The same share of a steady link where the camera measures errors. Tiles out of view then hold the
        /// room for turns: they are the first to give way.
        measured_fill: f32 = 0.9,
        /// With this much of it expected in the viewport, a measured tile is sent in every frame. It is
        /// little, as a sliver of the base can hold more error than all the rest of the view.
        least_seen: f32 = 0.015,
        /// How many times more the step from the base counts, since it also insures against turns.
        cover_weight: f32 = 2.0,
        /// How far the view may have strayed sideways by the time that a new chain has paid off.
        later_spread_deg: f32 = 30.0,
        /// What the view at that time counts for, beside the view over the forecast.
        later_weight: f32 = 0.7,
        /// A tile in view is entered at its planned level only if that takes the link no longer.
        quick_entry: TimeDelta = TimeDelta::ms(100),
        /// A level is not worth having if its keyframe takes the link longer: the base would show.
        longest_keyframe: TimeDelta = TimeDelta::ms(130),
        /// How much of its share of a short relay a viewer counts on for levels above the lowest.
        /// A share, unlike a link, never has room for the peaks that keyframes make.
        share_fill: f32 = 0.6,
        /// How much fuller the link may get before a tile loses a level that it has.
        hysteresis: f32 = 0.1,
        /// How long a bandwidth must last before the focus begins to rise to it.
        rise_after: TimeDelta = TimeDelta::ms(200),
        /// How long the focus's former level is then still sent first.
        rise_takes: TimeDelta = TimeDelta::ms(500),
        /// How long a bandwidth must last before it is spent on anything else.
        trust_after: TimeDelta = TimeDelta::ms(1500),
        /// How much later a unit counts as due, for each halving of its worth.
        patience: TimeDelta = TimeDelta::ms(60),
        /// How much earlier the base and the sound count as due.
        base_head_start: TimeDelta = TimeDelta::ms(120),
    }
}
