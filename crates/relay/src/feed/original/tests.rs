use std::collections::BTreeMap;

use panorelay_proto::catalog::Catalog;
use panorelay_proto::sample;
use panorelay_proto::unit::Header;

use super::*;

/// The camera sends 25 frames a second, with a keyframe in each second.
const KEYFRAME_BYTES: u32 = 200_000;
const FRAME_BYTES: u32 = 30_000;

/// A relay with a camera of 7.4 Mbit/s, and one viewer that it sends a burst for each frame.
struct Call {
    cache: Cache,
    passthrough: Passthrough,
    frame: Frame,
    link: Rate,
    allowed: Rate,
    limits: Limits,
    /// The viewer's playout delay, in frames.
    delay: Frame,
    /// The frame whose unit of the original never reaches the relay.
    missing: Option<Frame>,
    /// By frame, how many bytes of the original have been sent.
    sent: BTreeMap<Frame, u32>,
}

impl Call {
    fn new(camera_mbps: f64) -> Self {
        let mut cache = Cache::new(sample::take());
        let info = OriginalInfo { bitrate: Rate::mbps(camera_mbps), largest_bytes: KEYFRAME_BYTES };
        let catalog =
            Catalog { version: 1, original: Some(info), ..Catalog::nominal(cache.take()) };
        assert!(cache.set_catalog(Arc::new(catalog)));
        Self {
            cache,
            passthrough: Passthrough::new(),
            frame: 0,
            link: Rate::mbps(25.0),
            allowed: Rate::UNLIMITED,
            limits: Limits { takes_original: true, ..Limits::default() },
            delay: 5,
            missing: None,
            sent: BTreeMap::new(),
        }
    }

    /// Plays so many frames, and says whether the viewer is then on the original.
    fn play(&mut self, frames: Frame) -> bool {
        for frame in self.frame..self.frame + frames {
            let base = sample::unit(Track::BASE, frame);
            let parent = (frame % 25 > 0).then(|| frame - 1);
            let size = if parent.is_none() { KEYFRAME_BYTES } else { FRAME_BYTES };
            let header = Header { track: Track::ORIGINAL, parent, size, ..base.header };
            self.cache.insert(Arc::new(base));
            if self.missing != Some(frame) {
                assert!(self.cache.insert(Arc::new(Unit::hollow(header))));
            }
            self.send_burst(header.captured, frame);
        }
        self.frame += frames;
        self.passthrough.is_passing()
    }

    fn send_burst(&mut self, now: Time, newest: Frame) {
        let (first, frame_interval) = (newest.saturating_sub(self.delay), TimeDelta::ms(40));
        let window =
            PlayoutWindow { wanted: first, first, newest, slack: TimeDelta::ZERO, frame_interval };
        let Self { ref cache, link, allowed, limits, .. } = *self;
        let conditions = Conditions {
            now,
            cache,
            window,
            limits,
            link,
            keyframe_rate: link,
            is_roomy: true,
            allowed,
            burst_bytes: usize::MAX,
        };
        let mut burst = Burst::default();
        self.passthrough.review(&conditions, &mut burst);
        self.passthrough.fill(cache, link.bytes_in(frame_interval), &mut burst);
        for (id, fragment) in burst.fragments() {
            *self.sent.entry(id.frame).or_default() += fragment.len;
        }
    }
}

#[test]
fn a_viewer_changes_over_at_a_keyframe_and_is_sent_each_byte_once_and_each_loss_again() {
    let mut call = Call::new(7.4);
    assert!(!call.play(50) && call.play(10));
    let unit = UnitId { track: Track::ORIGINAL, frame: 58 };
    call.passthrough.on_loss(Run { unit, offset: 5000, len: 1000 });
    assert!(call.play(10));
    let bytes = |frame| match frame {
        50 => KEYFRAME_BYTES,
        58 => FRAME_BYTES + 1000,
        _ => FRAME_BYTES,
    };
    assert_eq!(call.sent.split_off(&50), (50..70).map(|frame| (frame, bytes(frame))).collect());
}

#[test]
fn a_viewer_with_a_short_delay_is_only_told_the_size_of_keyframes() {
    let mut call = Call { delay: 1, ..Call::new(7.4) };
    assert!(!call.play(100) && call.passthrough.is_wanted());
    assert!(call.sent.len() >= 2 && call.sent.values().all(|&bytes| bytes == 1));
    call.delay = 5;
    assert!(call.play(1));
}

#[test]
fn a_thin_link_a_budget_a_device_or_cheaper_tiles_keep_a_viewer_on_tiles() {
    let limits = Limits { takes_original: true, ..Limits::default() };
    let calls = [
        Call { link: Rate::mbps(11.0), ..Call::new(7.4) },
        Call { allowed: Rate::mbps(8.0), ..Call::new(7.4) },
        Call { limits: Limits::default(), ..Call::new(7.4) },
        Call { limits: Limits { decoders: 1, ..limits }, ..Call::new(7.4) },
        Call { limits: Limits { levels: 1, ..limits }, ..Call::new(9.0) },
        Call { link: Rate::mbps(200.0), ..Call::new(55.0) },
    ];
    for (index, mut call) in calls.into_iter().enumerate() {
        assert!(
            !call.play(200) && !call.passthrough.is_wanted() && call.sent.is_empty(),
            "{index}"
        );
    }
}

#[test]
fn a_fall_or_a_missing_unit_brings_tiles_back_until_the_link_has_proved_itself_for_longer() {
    for has_fallen in [true, false] {
        let mut call = Call::new(7.4);
        assert!(call.play(70));
        match has_fallen {
            true => call.link = Rate::mbps(3.0),
            false => call.missing = Some(72),
        }
        assert!(!call.play(10) && !call.passthrough.is_wanted());
        call.link = Rate::mbps(25.0);
        assert!(!call.play(280) && call.play(50));
    }
}

#[test]
fn keyframes_that_keep_coming_a_little_late_bring_tiles_back() {
    let mut call = Call::new(7.4);
    assert!(call.play(70));
    call.delay = 1;
    assert!(call.play(100), "a few are forgiven");
    assert!(!call.play(150));
}
