//! What viewers of real footage saw, beside what an ordinary stream would have shown them.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use panorelay_proto::units::{Rate, Time};
use serde::Serialize;

/// The figures of one cohort, or of all.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct PictureQuality {
    /// The mean over source frames and viewers.
    pub viewport_psnr_db: f64,
    /// The 5th percentile of viewport PSNR.
    pub p5_db: f64,
    /// The gain over the rivals. For all cohorts together, the mean of theirs.
    #[serde(flatten)]
    pub gain: Gain,
    /// The mean share of the viewport that showed the base, and each level, lowest first.
    pub viewport_levels: [f64; 4],
    /// The share of frames that showed the camera's own picture. Those count as the top level, and as 48.13 dB.
    pub original_share: f64,
    /// The mean rate at which a viewer received units.
    pub received_mbps: f64,
}

/// What became of the bytes that viewers of real footage received, as shares that add up to 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct ByteUse {
    /// The base and the sound.
    pub base: f64,
    /// The parts of shown tiles that lay in the viewport, by area.
    pub on_screen: f64,
    /// The other parts of those tiles.
    pub beside_screen: f64,
    /// Units that were not seen themselves, but that a seen one was predicted from.
    pub ancestors: f64,
    /// All other units: out of view, under a higher level, or too late.
    pub never_used: f64,
}

/// Our viewport PSNR less a rival's at each moment's rate. None where there is no such rival.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Gain {
    /// Over x264 `veryfast`.
    pub gain_h264_db: Option<f64>,
    /// Our 5th percentile less that rival's.
    pub p5_gain_h264_db: Option<f64>,
    /// Over libaom `realtime`.
    pub gain_av1_db: Option<f64>,
    /// Over x264 `medium`, which is no live stream.
    pub gain_x264_medium_db: Option<f64>,
}

impl Gain {
    /// Each gain's mean over the cohorts that have it.
    pub fn mean(cohorts: &[Self]) -> Self {
        let mean = |gain: fn(&Self) -> Option<f64>| {
            let gains: Vec<_> = cohorts.iter().filter_map(gain).collect();
            (!gains.is_empty()).then(|| gains.iter().sum::<f64>() / gains.len() as f64)
        };
        Self {
            gain_h264_db: mean(|it| it.gain_h264_db),
            p5_gain_h264_db: mean(|it| it.p5_gain_h264_db),
            gain_av1_db: mean(|it| it.gain_av1_db),
            gain_x264_medium_db: mean(|it| it.gain_x264_medium_db),
        }
    }
}

/// The middle of one view, beside the H.264 rival's at the same gaze.
#[derive(Clone, Debug, PartialEq)]
pub struct SideBySide {
    /// The link of both.
    pub link: Rate,
    /// The rival's pixels around the horizon.
    pub rival_width: usize,
    /// Whose view it is.
    pub viewer: usize,
    /// When it was shown.
    pub at: Time,
    /// The whole view's gain.
    pub gain_db: f32,
    /// The two views as one PNG, ours on the left.
    pub png: Vec<u8>,
}

/// The page's section of views side by side; empty if there are none.
pub fn html(views: &[SideBySide]) -> String {
    if views.is_empty() {
        return String::new();
    }
    let figure = |SideBySide { link, rival_width, viewer, at, gain_db, png }: &SideBySide| {
        let (mbps, seconds, png) = (link.as_mbps(), at.0 as f64 / 1e6, STANDARD.encode(png));
        format!(
            "<figure><figcaption><b>{mbps} Mbit/s: {gain_db:+.1} dB</b><span>viewer {viewer} at \
             {seconds:.1} s</span><span>the stream is {rival_width} pixels wide</span></figcaption>\
             <img alt=\"Our view, and the rival's\" src=\"data:image/png;base64,{png}\"></figure>"
        )
    };
    format!(
        "<section><h2>Tiles on the left, one H.264 stream on the right</h2><p>The middle of a view \
         whose gain is nearest to its cohort's mean, at the source's resolution.</p>{}</section>",
        views.iter().map(figure).collect::<String>()
    )
}
