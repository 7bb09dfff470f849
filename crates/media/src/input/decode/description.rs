//! What a stream says of each picture, read from ffmpeg's log.
//!
//! ffmpeg lists what the container says when it opens an input, and its `showinfo` filter then lists
//! what the codec says of each picture. That works for an input that can be opened only once, and
//! it follows every change.

use crate::Size;

/// The most text that is kept for one picture, or for the container. HDR metadata makes kilobytes.
const MAX_TEXT_BYTES: usize = 64 << 10;

/// What is said of one picture.
#[derive(Clone, Debug, PartialEq)]
pub struct Description {
    pub shape: Shape,
    pub colours: ColourTags,
    /// If it is interlaced: the row, 0 or 1, with which its earlier field begins.
    pub first_field: Option<usize>,
    pub is_key: bool,
    /// Whether ffmpeg has taken its samples for the full range, and has narrowed them.
    pub is_full_range: bool,
    /// Whether the container says how pictures are turned, which ffmpeg follows.
    pub is_turned: bool,
    /// Whether the decoder has given this picture an orientation, which ffmpeg then follows.
    pub has_orientation: bool,
}

/// How a picture lies on the sphere.
#[derive(Clone, Debug, PartialEq)]
pub struct Shape {
    pub size: Size,
    /// A pixel's width, as a share of its height.
    pub pixel_aspect: f64,
    pub stereo: Option<Stereo>,
    pub sphere: Option<Sphere>,
}

/// How two eyes share a picture.
#[derive(Clone, Debug, PartialEq)]
pub struct Stereo {
    /// ffmpeg's name for the arrangement.
    pub packing: String,
    /// Whether the right eye comes first.
    pub is_inverted: bool,
}

/// Spherical metadata, as ffmpeg's `libavutil/spherical.h` defines it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Sphere {
    /// ffmpeg's name for the projection.
    pub projection: String,
    /// Yaw, pitch and roll.
    pub pose_deg: [f32; 3],
    /// What the picture lacks of the whole sphere at its left, top, right and bottom, from 0 to 1.
    pub margins: [f32; 4],
}

/// ffmpeg's names for the code points of ITU-T H.273. Another thread's words may follow without a space.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ColourTags {
    pub matrix: String,
    pub primaries: String,
    pub transfer: String,
}

impl ColourTags {
    /// Those of a stream that states none.
    pub fn unstated() -> Self {
        let [matrix, primaries, transfer] = ["unknown"; 3].map(String::from);
        Self { matrix, primaries, transfer }
    }
}

/// The part of the log that is being read.
#[derive(Clone, Copy, Default)]
enum Section {
    #[default]
    Opening,
    /// The container's words on its first track of pictures.
    Track,
    Between,
    Picture,
}

/// Makes descriptions of the lines of a log.
#[derive(Default)]
pub struct LogReader {
    section: Section,
    container_text: String,
    picture_text: String,
    /// What the container says, once the first picture has given its margins a scale.
    container: Option<(Option<Stereo>, Option<Sphere>)>,
    last: Option<Shape>,
    is_container_turned: bool,
    has_been_wide_hlg: bool,
    /// A projection that ffmpeg has no name for, such as a mesh.
    unknown_projection: Option<String>,
}

impl LogReader {
    /// Takes the next line. Returns the description that it completes, if any.
    pub fn read(&mut self, line: &str) -> Option<Description> {
        if let Some((_, name)) = line.split_once("Unknown projection type: ") {
            self.unknown_projection = Some(name.trim().replace("mshp", "mesh"));
        }
        let is_heading = line.contains(" Stream ");
        self.section = match self.section {
            Section::Opening if is_heading && line.contains(": Video: ") => Section::Track,
            Section::Track if is_heading => Section::Between,
            Section::Between if line.contains(" iskey:") => Section::Picture,
            section => section,
        };
        let is_last = line.contains(" color_trc:");
        let text = match self.section {
            Section::Opening | Section::Between => return None,
            Section::Track => &mut self.container_text,
            Section::Picture => &mut self.picture_text,
        };
        if text.len() + line.len() < MAX_TEXT_BYTES || is_last {
            text.extend([line, "\n"]);
        }
        if !is_last || !matches!(self.section, Section::Picture) {
            return None;
        }
        self.section = Section::Between;
        let text = std::mem::take(&mut self.picture_text);
        self.describe(&text)
    }

    /// What a picture does not say is as the one before said, or at a keyframe as the container did.
    fn describe(&mut self, text: &str) -> Option<Description> {
        let field = |name: &str| {
            let rest = text.split_once(name).map_or("", |(_, rest)| rest);
            rest.split_whitespace().next().unwrap_or_default()
        };
        let (width, height) = field(" s:").split_once('x')?;
        let size = Size { width: width.parse().ok()?, height: height.parse().ok()? };
        let [across, down] = numbers(field(" sar:"), '/');
        let pixel_aspect = Some(f64::from(across / down)).filter(|it| it.is_normal());

        let container = self.container.get_or_insert_with(|| {
            // Titles and the like come before it, and may hold any words.
            let said = self.container_text.rsplit_once("Side data:").map_or("", |(_, it)| it);
            self.is_container_turned = said.contains("rotation of");
            let unknown = self.unknown_projection.take();
            let unknown = unknown.map(|projection| Sphere { projection, ..Sphere::default() });
            (stereo(said), sphere(said, size).or(unknown))
        });
        let is_key = field(" iskey:") == "1";
        let earlier = self.last.take().filter(|_| !is_key);
        let earlier = earlier.map_or_else(|| container.clone(), |it| (it.stereo, it.sphere));
        let shape = Shape {
            size,
            pixel_aspect: pixel_aspect.unwrap_or(1.0),
            stereo: stereo(text).or(earlier.0),
            sphere: sphere(text, size).or(earlier.1),
        };
        self.last = Some(shape.clone());

        let [matrix, primaries, mut transfer] =
            [" color_space:", " color_primaries:", " color_trc:"].map(|it| field(it).to_owned());
        // HEVC's decoder goes on saying HLG after the stream has gone back to ordinary colours.
        if transfer.starts_with("arib-std-b67") {
            if primaries.starts_with("bt2020") {
                self.has_been_wide_hlg = true;
            } else if self.has_been_wide_hlg {
                transfer = "unknown".into();
            }
        }
        Some(Description {
            shape,
            colours: ColourTags { matrix, primaries, transfer },
            first_field: ["T", "B"].iter().position(|&it| it == field(" i:")),
            is_key,
            is_full_range: field(" color_range:").starts_with("pc"),
            is_turned: self.is_container_turned,
            has_orientation: text.contains("displaymatrix: "),
        })
    }
}

/// The rest of the last line with whichever of the `labels` this version of ffmpeg uses.
fn entry<'a>(text: &'a str, labels: [&str; 3]) -> Option<&'a str> {
    labels.iter().find_map(|label| text.rsplit_once(label))?.1.lines().next()
}

fn stereo(text: &str) -> Option<Stereo> {
    let entry = entry(text, ["stereo3d: ", "stereoscopic information: ", "Stereo 3D: "])?;
    let packing = entry.trim_start_matches("type - ").split([',', '(']).next()?.trim().into();
    Some(Stereo { packing, is_inverted: entry.contains("(inverted)") })
}

fn sphere(text: &str, size: Size) -> Option<Sphere> {
    let entry = entry(text, ["spherical: ", "spherical information: ", "Spherical Mapping: "])?;
    let between = |ends: [char; 2]| entry.split(ends).nth(1).unwrap_or_default();
    let [left, top, right, bottom] = numbers(between(['[', ']']), ',');
    let (across, down) = (left + size.width as f32 + right, top + size.height as f32 + bottom);
    Some(Sphere {
        projection: entry.split(['(', '[']).next()?.trim().into(),
        pose_deg: numbers(between(['(', ')']), '/'),
        margins: [left / across, top / down, right / across, bottom / down],
    })
}

/// The numbers in a list. One that is missing is 0.
fn numbers<const N: usize>(list: &str, separator: char) -> [f32; N] {
    let mut items = list.split(separator).map(|it| it.trim().parse::<f32>().ok());
    [(); N].map(|()| items.next().flatten().filter(|it| it.is_finite()).unwrap_or(0.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn picture(key: u8, side_data: &str) -> String {
        format!(
            "[info] n: 0 pts: 0 fmt:yuv420p cl:left sar:9/8 s:768x432 i:B iskey:{key} type:I \n\
             {side_data}\n\
             [info] color_range:tv color_space:bt709 color_primaries:bt2020 color_trc:smpte2084\n"
        )
    }

    fn read(log: &str) -> Vec<Description> {
        let mut reader = LogReader::default();
        log.lines().filter_map(|line| reader.read(line)).collect()
    }

    /// Whichever version is installed is tested with real streams.
    #[test]
    fn the_words_of_ffmpeg_5_and_9_mean_the_same() {
        let bounds = "tiled equirectangular (0.000000/-5.000000/30.000000) [384, 0, 384, 0] ";
        let said = [
            format!("stereo3d: side by side (inverted)\nspherical: {bounds}"),
            format!(
                "Stereo 3D: side by side, view: packed (inverted)\nSpherical Mapping: {bounds}"
            ),
        ];
        let [old, new] = said.map(|it| {
            read(&format!(" Stream #0:0: Video: \nSide data:\n{it}\n Stream \n{}", picture(1, "")))
        });
        assert_eq!(old, new);
        let Description { shape, first_field, .. } = old[0].clone();
        assert_eq!((shape.pixel_aspect, first_field), (1.125, Some(1)));
        assert_eq!(
            shape.stereo,
            Some(Stereo { packing: "side by side".into(), is_inverted: true })
        );
        let sphere = shape.sphere.unwrap();
        assert_eq!((sphere.pose_deg, sphere.margins), ([0.0, -5.0, 30.0], [0.25, 0.0, 0.25, 0.0]));
    }

    #[test]
    fn what_a_keyframe_says_holds_until_the_next_and_a_title_says_nothing() {
        let start = " Stream #0:0: Video: \ntitle : stereo3d: side by side\n Stream \n".into();
        let packed = "side data - Stereo 3D: type - top and bottom, view - packed";
        let log = [start, picture(1, ""), picture(1, packed), picture(0, ""), picture(1, "")];
        let stereo = read(&log.concat()).into_iter().map(|it| it.shape.stereo.is_some());
        assert_eq!(Vec::from_iter(stereo), [false, true, true, false]);
    }
}
