//! What a stream says of itself is obeyed, by every way in. Each test reads the pixels of a chart, or the
//! samples of some tones, that have been through a real codec.

mod chart;
mod colours;
mod recorded_pipes;
mod rtmp;
mod shapes;
mod sound;
mod ways;
