//! Eyes, pose, projection, size and fields.

use panorelay_media::{Fisheye, Optics};

use crate::chart::{
    BT709, H264, HEVC, cell, changing, clip, error, error_at, ffmpeg, mp4_box, remuxed, sphere_box,
    with_boxes,
};
use crate::ways::{Way, is_refused, shows_chart};

/// The chart for one eye, and its negative for the other.
fn eyes(size: &str, stack: &str) -> String {
    format!("scale={size},{BT709},split[left][b];[b]negate[right];{stack},setsar=1")
}

fn marked(filter: &str, boxes: &[u8]) -> Vec<u8> {
    with_boxes(&clip(filter, H264, "mp4"), b"avc1", boxes)
}

#[test]
fn the_left_eye_is_shown() {
    let (stacked, beside) = ("[left][right]vstack", "[left][right]hstack");
    for (size, stack, packing, extension) in
        [("256x128", stacked, 4, "flv"), ("256x64", stacked, 4, "ts"), ("256x128", beside, 3, "ts")]
    {
        let encoding = format!("{H264} -x264-params frame-packing={packing}");
        shows_chart(stack, &clip(&eyes(size, stack), &encoding, extension), 10);
    }
    shows_chart("st3d", &marked(&eyes("256x64", stacked), &mp4_box(b"st3d", &[0, 0, 0, 0, 1])), 10);
    let swapped = format!("{H264} -metadata:s:v stereo_mode=bottom_top");
    shows_chart("swapped", &clip(&eyes("256x64", "[right][left]vstack"), &swapped, "mkv"), 10);
}

#[test]
fn a_second_eye_may_come_and_go() {
    let stereo =
        (eyes("256x64", "[left][right]vstack"), format!("{H264} -x264-params frame-packing=4"));
    shows_chart("comes", &changing([(BT709, H264), (&stereo.0, &stereo.1)], "flv"), 20);
    shows_chart("goes", &changing([(&stereo.0, &stereo.1), (BT709, H264)], "ts"), 20);
}

#[test]
fn part_of_a_sphere_is_put_in_its_place() {
    let bounds = [0, 0, 0, 1 << 30, 1_u32 << 30].map(u32::to_be_bytes);
    let boxes =
        [mp4_box(b"st3d", &[0, 0, 0, 0, 2]), sphere_box([0; 3], b"equi", bounds.as_flattened())];
    let vr180 = marked(
        &format!("crop=128:128,{}", eyes("128x128", "[left][right]hstack")),
        &boxes.concat(),
    );
    for way in Way::all_for(&vr180) {
        let picture = way.play(&vr180).unwrap().pictures.pop().unwrap();
        for at @ [column, _] in (0..32).map(|nth| [nth % 8, nth / 8]) {
            let right = if (2..6).contains(&column) { cell(at) } else { [0.0; 3] };
            assert!(error_at(&picture, at, right) < 10.0, "{way:?} {at:?}");
        }
    }
}

#[test]
fn a_camera_that_says_how_it_was_held_is_set_upright() {
    for pose @ [yaw, pitch, roll] in [[90, 0, 0], [0, 40, 0], [0, 0, 180], [-50, 20, 30]] {
        // What a camera sees that is turned right, then up, then clockwise.
        let held = format!("v360=e:e:yaw={yaw}:pitch={pitch}:roll={roll},{BT709}");
        shows_chart(&held, &marked(&held, &sphere_box(pose, b"equi", &[0; 20])), 10);
    }
}

#[test]
fn the_matrix_of_an_mp4_turns_and_flips_it() {
    for (filter, [a, b, c, d]) in [
        ("hflip,vflip", [-1, 0, 0, -1]),
        ("hflip", [-1, 0, 0, 1]),
        ("transpose=cclock", [0, 1, -1, 0]),
    ] {
        let mut file = clip(&format!("{filter},{BT709}"), H264, "mp4");
        let at = file.windows(4).rposition(|it| it == b"tkhd").unwrap() + 44;
        let matrix = [a, b, 0, c, d].map(|it: i32| (it << 16).to_be_bytes());
        file[at..at + 20].copy_from_slice(matrix.as_flattened());
        shows_chart(filter, &file, 10);
    }
}

fn oriented(filter: &str, message: &str, extension: &str) -> Vec<u8> {
    let encoding = format!("{H264} -bsf:v h264_metadata=display_orientation=insert:{message}");
    changing([(&format!("{filter},{BT709}"), &encoding), (BT709, H264)], extension)
}

#[test]
fn the_orientation_in_a_keyframe_holds_until_the_next() {
    for (filter, message) in [
        ("hflip,vflip", "rotate=180"),
        ("hflip", "flip=horizontal"),
        ("vflip", "flip=vertical"),
        ("transpose=clock", "rotate=90"),
        ("transpose=cclock", "rotate=270"),
    ] {
        let [flv, ts] = ["flv", "ts"].map(|extension| oriented(filter, message, extension));
        for stream in [remuxed(&ts, "mp4"), flv, ts] {
            shows_chart(message, &stream, 20);
        }
    }
}

#[test]
fn a_file_that_begins_long_before_its_first_keyframe_is_shown_from_there() {
    let encoding = format!(
        "{H264} -g 90 -sc_threshold 0 -bsf:v h264_metadata=display_orientation=insert:flip=horizontal"
    );
    let stream = clip(&format!("loop=15:10,setpts=N/10/TB,hflip,{BT709}"), &encoding, "ts");
    for way in [Way::File, Way::Pipe] {
        way.shows_chart("cut", &stream[40 * 188..], 10);
    }
}

#[test]
fn a_sphere_may_have_any_proportions_if_it_says_that_it_is_one() {
    let wide = format!("scale=256x144,{BT709}");
    for extension in ["flv", "ts"] {
        shows_chart("pixel aspect", &clip(&format!("{wide},setdar=2"), H264, extension), 10);
    }
    let sphere = sphere_box([0; 3], b"equi", &[0; 20]);
    shows_chart("metadata", &marked(&format!("{wide},setsar=1"), &sphere), 10);
    let odd = "scale=255x127:out_color_matrix=bt601,format=yuv444p";
    shows_chart("odd", &clip(odd, &format!("{H264} -colorspace bt470bg"), "ts"), 10);
}

#[test]
fn a_sphere_that_does_not_say_so_may_have_any_proportions_once_it_is_declared() {
    let wide = clip(&format!("scale=256x144,setsar=1,{BT709}"), H264, "flv");
    for way in Way::all_for(&wide) {
        let optics = Optics { is_equirectangular: true, ..Optics::default() };
        let pictures = way.play_with(&wide, optics).unwrap().pictures;
        assert!(pictures.len() >= 10 && pictures.iter().all(|it| error(it) < 10.0), "{way:?}");
    }
}

#[test]
fn what_cannot_be_placed_on_the_sphere_is_refused_with_its_cause() {
    is_refused(&clip(&format!("scale=256x144,setsar=1,{BT709}"), H264, "flv"), "twice as wide");
    for (packing, words) in
        [(3, "128x128 for each eye"), (5, "frame alternate"), (0, "checkerboard")]
    {
        is_refused(
            &clip(BT709, &format!("{H264} -x264-params frame-packing={packing}"), "ts"),
            words,
        );
    }
    is_refused(&marked(BT709, &sphere_box([0; 3], b"cbmp", &[0; 12])), "cubemap");
    is_refused(&marked(BT709, &sphere_box([0; 3], b"mshp", &[0; 12])), "mesh");
    let flat = format!("scale=128x96,setsar=1,{BT709}");
    is_refused(&changing([(BT709, H264), (&flat, H264)], "ts"), "128x96");
}

#[test]
fn each_picture_keeps_its_own_size() {
    let small = format!("scale=128x64,{BT709}");
    for (codec, extension) in [(H264, "flv"), (HEVC, "ts")] {
        for (filters, widths) in [([&small, BT709], [128, 256]), ([BT709, &small], [256, 128])] {
            let stream = changing(filters.map(|filter| (filter, codec)), extension);
            for way in Way::all_for(&stream) {
                let mut played = way.play(&stream).unwrap();
                played.widths.dedup();
                assert_eq!(played.widths, widths, "{way:?} {extension}");
                assert!(played.pictures.iter().all(|it| error(it) < 10.0), "{way:?} {extension}");
            }
        }
    }
}

#[test]
fn only_the_earlier_field_of_an_interlaced_picture_is_shown() {
    for (order, stack, extension) in
        [("tff", "[left][right]", "ts"), ("bff", "[right][left]", "flv")]
    {
        let fields = eyes("256x64", &format!("{stack}vstack,il=l=i:c=i,setfield={order}"));
        shows_chart(order, &clip(&fields, &format!("{H264} -flags +ildct"), extension), 10);
    }
}

/// The chart through two lenses. v360 puts the front one on the right.
fn lenses() -> String {
    let circles =
        "geq=lum='if(lt(hypot(mod(X,H)-H/2,Y-H/2),H/2),p(X,Y),16)':cb='p(X,Y)':cr='p(X,Y)'";
    format!("v360=e:dfisheye:h_fov=195:v_fov=195:yaw=180,{BT709},{circles}")
}

#[test]
fn dual_fisheye_is_told_of_and_stitched_only_on_request() {
    let stream = clip(&lenses(), H264, "flv");
    for way in Way::all_for(&stream) {
        for (fov_deg, guess) in [(Some(195.0), Fisheye::Stitched), (None, Fisheye::Unstitched)] {
            let played = way.play_with_lenses(&stream, fov_deg).unwrap();
            assert!(played.guesses.iter().all(|&it| it == Some(guess)), "{way:?}");
            assert_eq!(error(&played.pictures[9]) < 10.0, fov_deg.is_some(), "{way:?}");
        }
    }
}

#[test]
fn stitching_gives_back_the_picture_that_the_lenses_saw() {
    let world = "-f lavfi -i testsrc2=s=384x192:d=0.2,gblur=sigma=3,lutyuv=y=val/2+90";
    let [original, stitched] = [BT709.into(), lenses()].map(|filter| {
        let file = ffmpeg(&format!("{world} -vf {filter} -c:v libx264 -crf 5"), "mkv");
        Way::File.play_with_lenses(&file, Some(195.0)).unwrap().pictures.remove(0)
    });
    assert!(stitched.psnr(&original) > 35.0, "{} dB", stitched.psnr(&original));
}

#[test]
fn no_picture_decides_the_projection_of_later_ones_or_overrules_metadata() {
    let torch = format!("{BT709},geq=lum='if(lt(hypot(X-170,(Y-104)*2),44),150,24)':cb=128:cr=128");
    let night = format!("{BT709},drawbox=h=ih/4:c=black:t=fill,drawbox=y=ih*3/4:c=black:t=fill");
    for first in [torch, night, lenses()] {
        let stream = changing([(&first, H264), (BT709, H264)], "ts");
        let played = Way::Push.play_with_lenses(&stream, Some(195.0)).unwrap();
        assert!(played.pictures[10..].iter().all(|it| error(it) < 10.0), "{first}");
        assert!(first == lenses() || played.guesses.iter().all(Option::is_none), "{first}");
    }
    let stated = marked(&lenses(), &sphere_box([0; 3], b"equi", &[0; 20]));
    assert_eq!(Way::File.play_with_lenses(&stated, Some(195.0)).unwrap().guesses, [None; 10]);
}

#[test]
fn a_first_keyframe_is_found_behind_any_amount_of_side_data() {
    // Out of an MP4, the encoder's notes come before the parameter sets.
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, clip(BT709, H264, "mp4")).unwrap();
    let stream = crate::chart::ffmpeg(&format!("-i {} -c copy", file.path().display()), "ts");
    shows_chart("copied", &stream, 10);
}

#[test]
fn pushed_pictures_of_hundreds_of_kilobytes_are_decoded_whole() {
    let filter = format!("{BT709},scale=768x384,noise=alls=40:allf=t");
    let stream = clip(&filter, "-c:v libx264 -preset ultrafast -qp 1", "ts");
    assert!(stream.len() > 10 * 250_000, "{} bytes", stream.len());
    let [read, pushed] = [Way::File, Way::Push].map(|way| way.play(&stream).unwrap().pictures);
    assert!(read.len() == 10 && pushed == read);
}
