//! The constants of the plan for real pictures. `journal/pricing-tiles.md` has the measurements behind them.

use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// What real pictures' tiles are worth.
    "prices" {
        /// What the focus's error counts for, beside the whole viewport's.
        focus: f32 = 1.7,
        /// What the viewport's error counts for while the view is too fast for detail.
        blurred: f32 = 0.3,
        /// What the view a second or two from now counts for, beside each moment of the forecast.
        later: f32 = 0.9,
        /// The same for wherever a jumpy viewer may turn next.
        jump: f32 = 1.2,
        /// The same for a place that other viewers are turning to.
        target: f32 = 25.0,
        /// How many times the base's excess error counts in view. It is seen as a hole, and not as softness.
        hole: f32 = 2.0,
        /// What the forecast's spreads are multiplied by. An error that is a hundred times the others
        /// would otherwise draw bytes to its farthest tails.
        spread: f32 = 0.8,
        /// With this much of it expected in the viewport, a tile is sent in every frame.
        least_seen: f32 = 0.01,
        /// The share of a track's bytes that keeps its chain short.
        prefetch_share: f32 = 0.6,
        /// How soon a chain into a lasting level must pay off, in seconds.
        payoff_s: f32 = 0.5,
        /// The least share of that time which a tile that the view is leaving still has.
        leaving: f32 = 0.4,
        /// How many times the loss of a level counts.
        fall: f32 = 1.4,
        /// The same in a resting view, where it would catch the eye.
        resting_fall: f32 = 5.0,
        /// No bit is sent that saves a smaller share of the error than this times its share of the link.
        least_gain: f32 = 0.4,
        /// How much of a link lasting levels may fill. The rest is for chains, and for the peaks of keyframes.
        fill: f32 = 0.79,
        /// `fill` for a link that keeps falling.
        erratic_fill: f32 = 0.56,
        /// How much fuller it may get before a tile loses a level.
        keep: f32 = 0.1,
        /// How much of it the lowest level of the tiles in view may fill.
        cover_fill: f32 = 0.9,
        /// How long a bandwidth must last before tiles rise on it.
        trust_after: TimeDelta = TimeDelta::ms(400),
        /// The same on a link that keeps falling.
        erratic_trust_after: TimeDelta = TimeDelta::ms(700),
        /// A link keeps falling if it has just fallen for this share of the time.
        erratic_share: f32 = 0.5,
        /// How many times a level that a resting view has counts, when the link has no room for a frame.
        resting_worth: f32 = 3.0,
        /// The share of a budget that lasting levels may take while its bucket is empty.
        empty_fill: f32 = 0.6,
        /// The same while it is full.
        full_fill: f32 = 1.05,
        /// How many times a budget the first levels may take while its bucket is full.
        full_burst: f32 = 3.0,
        /// How soon the chains into the first levels must have arrived, in seconds.
        first_s: f32 = 0.33,
        /// A request's worth is its saving for each bit, over that of the whole view, to this power.
        worth_power: f32 = 0.62,
        /// That saving is multiplied by this for a first level.
        first_worth: f32 = 1.2,
        /// What the best step from one level to another is worth after a fast turn. Other such steps are worth less.
        rise_worth: f32 = 0.7,
        /// The same at other times, when such a step can wait for the frames of the tiles that are on the screen.
        calm_rise_worth: f32 = 0.35,
        /// A step's saving is multiplied by this if its chain cannot arrive in time.
        late_rise: f32 = 0.3,
        /// A lower level goes before the first if its chain is under this share of the first's.
        ready_share: f32 = 0.25,
        /// What a tile out of view is worth, beside one in view that saves as much.
        prefetch_worth: f32 = 0.6,
        /// What the lowest level is worth for frames that the first has no room for, beside the first.
        rescue_worth: f32 = 0.6,
        /// The share of the link that the whole focus would have at the level whose keyframes go ahead.
        focus_fill: f32 = 0.5,
        /// An idle link carries the keyframes that are at least this likely to be needed.
        keyframe_chance: f32 = 0.25,
    }
}
