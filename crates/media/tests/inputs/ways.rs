//! The faults of a camera's clock are mended in a file and behind a URL too.

use std::io::Write;
use std::net::TcpListener;

use crate::camera::{AAC, PICTURE, Played, SOUND, Tag, clip, flv, tags};
use crate::pushed::{each, jumped, restamped};

/// Plays the same bytes as a file, and as a live stream that is pulled.
fn by_each_way(bytes: &[u8], check: impl Fn(Played) + Sync) {
    let (file, listener) =
        (tempfile::NamedTempFile::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    std::fs::write(&file, bytes).unwrap();
    let url = format!("tcp://{}", listener.local_addr().unwrap());
    std::thread::scope(|scope| {
        scope.spawn(|| listener.accept().unwrap().0.write_all(bytes).unwrap());
        each([file.path().to_str().unwrap(), &url], |name| check(Played::named(name, 30)));
    });
}

#[test]
fn a_clock_that_turns_coarse_stands_still_or_steps_back_costs_no_picture_and_leaves_sound_in_step()
{
    let clip = tags(30, AAC);
    let coarse = |tag: &Tag| if tag.ms > 2000 { tag.ms / 250 * 250 } else { tag.ms };
    let still = |tag: &Tag| {
        if tag.kind == PICTURE && tag.ms > 2200 { tag.ms.max(2600) - 400 } else { tag.ms }
    };
    each([restamped(&clip, coarse), restamped(&clip, still), jumped(&clip, SOUND, -600)], |sent| {
        by_each_way(&flv(sent), |played| {
            played.shows_clip(1);
            played.hears(1..12);
        });
    });
}

#[test]
fn a_rate_that_rises_costs_no_picture_in_any_container() {
    let slow =
        "-vf select=gt(t\\,3.99)+not(mod(n\\,3)) -fps_mode passthrough -enc_time_base:v 1:1000";
    // Each states the lower rate, if any.
    each(["flv", "mpegts", "matroska"], |format| {
        by_each_way(
            &clip(30, &format!("{AAC} {slow} -x264-params fps=10 -f {format}")),
            |played| {
                played.shows((0..120).step_by(3).chain(120..180));
                played.hears(9..12);
            },
        );
    });
}
