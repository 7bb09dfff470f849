//! The constants of planning. `journal/planner.md` has the measurements behind them.

use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// Which tiles a viewer is sent, at which levels, and in which order.
    "planner" {
        /// How far ahead the view is forecast.
        horizon: TimeDelta = TimeDelta::ms(350),
        /// The same for a viewer whose device is slower than its link. Its chains cross that quickly, and
        /// each one that is sent for nothing takes time from its decoders.
        device_horizon: TimeDelta = TimeDelta::ms(120),
        /// What the spreads of the learned forecast are multiplied by. Bytes that are spent on its whole
        /// spread are lacking where the view most likely goes.
        spread_gain: f32 = 0.5,
        /// A plan is kept while the forecast moves less than this.
        alike_deg: f32 = 3.5,
        /// How fast the view strays sideways from its forecast, even from rest. Up and down it is half.
        stray_deg_s: f32 = 6.0,
        /// How far the view may have strayed sideways from its learned course, a second after the forecast.
        later_spread_deg: f32 = 13.0,
        /// With this much of that evidence for each viewer, any other is as likely as not to follow.
        crowd_share: f32 = 0.15,
        /// The share of the focus from which a tile counts as looked at.
        noticeable_share: f32 = 0.025,
        /// A tile that is less likely than this to be looked at is not sent for that.
        least_chance: f32 = 0.04,
        /// With this much of it expected in the viewport, a tile is sent in every frame. It is little, as a
        /// sliver of the base can hold more error than all the rest of the view.
        least_seen: f32 = 0.015,
        /// A tile is due once its chance of being looked at is this share of the highest to come.
        ready_share: f32 = 0.25,
        /// How much of the link, headers and parity included, may go to one level for the whole focus,
        /// wherever the view turns.
        focus_fill: f32 = 0.725,
        /// A level whose focus takes no more of the link would still fit after a deep fall.
        fallback_fill: f32 = 0.2,
        /// How often each tile of the focus is replaced by one that must be entered, each second.
        entry_rate: f32 = 0.4,
        /// How much of it may be filled once the viewport is covered too, and what may be looked at next.
        cover_fill: f32 = 0.9,
        /// How much of a link may be filled with higher levels. The rest is left for turns.
        spare_fill: f32 = 0.8,
        /// `spare_fill` for a link that has lately fallen.
        unsteady_fill: f32 = 0.68,
        /// How much of its share of a short relay a viewer counts on for levels above the lowest.
        /// A share, unlike a link, never has room for the peaks that keyframes make.
        share_fill: f32 = 0.6,
        /// How much of that share it counts on for the levels that tiles already have. The share
        /// wavers with what other viewers take, and each fall of a level would be seen.
        share_keep: f32 = 0.8,
        /// How much fuller the link may get before a tile loses a level that it has.
        hysteresis: f32 = 0.1,
        /// What it is worth that a tile in the viewport does not show the base. A tile that is as likely as
        /// not to be looked at is worth 0.5, and must go first.
        cover_worth: f32 = 0.25,
        /// `cover_worth` on a grid of at least `fine_tiles`, where the focus's own tiles cover less of the viewport.
        fine_cover_worth: f32 = 0.33,
        /// From this many tiles on, a grid counts as fine.
        fine_tiles: usize = 60,
        /// The least `cover_worth` in a narrow view, where each tile beside the focus is a larger part of it.
        narrow_cover_worth: f32 = 0.42,
        /// What frames that only make a tile better are worth, beside those that it needs.
        optional_worth: f32 = 0.15,
        /// A tile is entered at its planned level at once if that takes the link no longer. Otherwise
        /// a lower level may come first.
        quick_entry: TimeDelta = TimeDelta::ms(90),
        /// A level is not worth having if its keyframe takes the link longer: the base would show.
        longest_keyframe: TimeDelta = TimeDelta::ms(130),
        /// A rare keyframe may take up to three times as long, but no more than this share of the time until the next.
        rare_keyframe_share: f64 = 0.04,
        /// How long a bandwidth must last before the focus rises to it, as a multiple of the time that
        /// the new level's keyframes take.
        rise_wait: f64 = 1.4,
        /// How long the focus's former level is then still sent first.
        rise_takes: TimeDelta = TimeDelta::ms(400),
        /// How long a bandwidth must last before it is spent on anything else.
        trust_after: TimeDelta = TimeDelta::ms(1500),
        /// How much later a unit counts as due, for each halving of its worth.
        offset_per_halving: TimeDelta = TimeDelta::ms(80),
        /// How much earlier the base and the sound count as due.
        base_head_start: TimeDelta = TimeDelta::ms(80),
        /// `base_head_start` on a link that has room for the base, and that no other flow takes much of.
        roomy_head_start: TimeDelta = TimeDelta::ms(60),
        /// On such a link, the tiles that go before a frame of the base leave it this long to spare.
        base_margin: TimeDelta = TimeDelta::ms(20),
        /// An idle link carries the keyframes that are at least this likely to be needed.
        keyframe_chance: f32 = 0.09,
        /// A jumpy viewer's speed counts this many times in that chance: its turns leave no time to fetch anything.
        jumpy_gain: f32 = 6.0,
        /// An unsteady link is as likely as not to bring the focus to a given lower level within this long.
        level_change_s: f32 = 4.0,
    }
}
