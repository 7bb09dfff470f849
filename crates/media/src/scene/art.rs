//! How the hall looks: its floor, walls, glass vault and iron arches.

use std::f32::consts::{PI, TAU};
use std::sync::LazyLock;

use fontdue::{Font, FontSettings};
use glam::{Vec2, Vec3, vec2};

use super::dimensions::{ARCH, BAY, BAYS, HALF_WIDTH, WALL_HEIGHT};
use super::texture::{Canvas, Colour, Sheet, rgb};

const IRON: Colour = rgb(0x1f3a3d);
const BRASS: Colour = rgb(0xd9ad5b);
const STONE: Colour = rgb(0xe9dcc3);
const PAPER: Colour = rgb(0xfaf6ec);
const SOOT: Colour = rgb(0x15181d);

/// What the sign under each arch says.
const SIGNS: [[&str; 2]; BAYS] = [
    ["PANORELAY", "Look around: it is sharp wherever you turn"],
    ["← GALLERY", "Prints, charts and very small type"],
    ["TURBINE HALL ↑", "Visitors keep to the marble, please"],
    ["DEPARTURES →", "Can you read the bottom line?"],
];

fn load(font: &[u8]) -> Font {
    Font::from_bytes(font, FontSettings::default()).expect("a font that is built in")
}
static BOLD: LazyLock<Font> = LazyLock::new(|| load(dejavu::sans_condensed::bold()));
static MONO: LazyLock<Font> = LazyLock::new(|| load(dejavu::sans_mono::bold()));

/// How much of a texel lies inside a shape whose edge is `distance` metres further out.
fn inside(distance: f32) -> f32 {
    (0.5 + distance / 0.007).clamp(0.0, 1.0)
}

/// How much of a texel lies on one of a set of lines, `every` metres apart from 0.
fn lines(at: f32, every: f32, width: f32) -> f32 {
    inside(width / 2.0 - (at - (at / every).round() * every).abs())
}

/// A lasting random number from 0 to 1 for each cell of the unit grid.
fn speckle(at: Vec2) -> f32 {
    let cell = at.floor().as_ivec2().as_uvec2();
    let mixed = cell.x.wrapping_mul(0x9e37_79b1) ^ cell.y.wrapping_mul(0x85eb_ca77);
    ((mixed ^ mixed >> 15).wrapping_mul(0xc2b2_ae3d) >> 16) as f32 / 65536.0
}

/// The whole of a surface, painted by a brush that is given the offset from its centre.
fn surface(texels: [usize; 2], metres: Vec2, brush: impl Fn(Vec2) -> Colour + Sync) -> Canvas {
    let mut canvas = Canvas::new(texels, metres, STONE);
    canvas.paint(metres / 2.0, metres, |at| (brush(at), 1.0));
    canvas
}

/// One bay of the floor: marble diamonds between mosaic borders, with sun from the vault.
pub fn floor() -> Sheet {
    let canvas = surface([1024, 1024], vec2(BAY, 2.0 * HALF_WIDTH), |at| {
        let side = at.y.abs();
        let colour = if side < 2.25 {
            let slab = vec2(at.x + at.y, at.x - at.y) / 0.75;
            let [dark, light] = [rgb(0x35565a), rgb(0xefe7d6)];
            let wave = (slab.x * PI).sin() * (slab.y * PI).sin();
            let vein =
                (slab.x * TAU + 2.0 * (slab.y * TAU + (slab.x * 3.0 * PI).sin()).sin()).sin();
            let colour = dark.lerp(light, (0.5 + wave * 30.0).clamp(0.0, 1.0));
            colour.lerp(rgb(0x9aa39c), 0.22 * (1.0 - vein.abs()).powi(5))
        } else {
            let stone = (at / 0.0625).floor() + 0.5;
            let zigzag = (stone.x.rem_euclid(12.0) - 6.0).abs() + 39.0 - stone.y.abs();
            let colour = if zigzag.abs() < 1.5 { STONE } else { rgb(0xa8492f) };
            let joint = lines(at.x, 0.0625, 0.008).max(lines(at.y, 0.0625, 0.008));
            colour * (0.9 + 0.2 * speckle(stone)) * (1.0 - 0.3 * joint)
        };
        let sun = ((at.x * TAU / 3.0).cos() * 5.0 + 3.5).min(6.0 * (1.3 - (at.y - 0.7).abs()));
        let shade = 0.8 + 0.24 * sun.clamp(0.0, 1.0) - 0.25 * (side / HALF_WIDTH).powi(8);
        colour.lerp(BRASS, inside(0.025 - (side - 2.25).abs())) * shade
    });
    canvas.finish()
}

/// One bay of the vault: sky through glass above, painted coffers at the sides.
pub fn vault() -> Sheet {
    let canvas = surface([1024, 2048], vec2(BAY, PI * HALF_WIDTH), |at| {
        let side = at.y.abs();
        if side < 3.75 {
            let sky = rgb(0x5ba3e6).lerp(rgb(0xd5e9f7), (side / 3.75).powi(2));
            let bars = lines(at.x, 0.75, 0.035).max(lines(at.y, 1.25, 0.07));
            let lead =
                lines(at.x + at.y * 0.6, 0.375, 0.012).max(lines(at.x - at.y * 0.6, 0.375, 0.012));
            return sky.lerp(IRON, bars.max(if side > 2.5 { lead * 0.7 } else { 0.0 }));
        }
        let cell = (vec2(at.x, side - 3.85) / 0.75).fract_gl() - 0.5;
        let (depth, petal) = (cell.abs().max_element(), (cell.to_angle() * 4.0).cos().abs());
        let coffer = rgb(0x2f6a73) * (0.9 + cell.y * 0.5);
        let frame = STONE * (1.0 - 0.25 * lines(depth, 0.06, 0.012));
        let colour = frame.lerp(coffer, inside(0.33 - depth));
        colour.lerp(BRASS, inside(0.07 + 0.12 * petal - cell.length()))
    });
    canvas.finish()
}

/// A whole wall, with an exhibit in each half bay. `first` picks the exhibit that it starts with.
pub fn wall(first: usize) -> Sheet {
    let metres = vec2(BAY * BAYS as f32, WALL_HEIGHT);
    let mut canvas = surface([4096, 640], metres, |at| {
        let height = WALL_HEIGHT / 2.0 - at.y;
        if !(0.75..3.4).contains(&height) {
            let dentil =
                if (3.45..3.55).contains(&height) { lines(at.x, 0.125, 0.05) } else { 0.0 };
            let groove = lines(height, 0.36, 0.02).max(dentil);
            return STONE * (0.72 + 0.07 * height) * (1.0 - 0.35 * groove);
        }
        let along = at.x + 0.125 * (height / 0.085).floor();
        let tone = speckle(vec2(along / 0.25, height / 0.085));
        let mortar = lines(along, 0.25, 0.012).max(lines(height, 0.085, 0.012));
        let brick = rgb(0x9c4630).lerp(rgb(0xc4744a), tone).lerp(rgb(0xcdb89c), mortar);
        brick * (0.88 - 0.16 * (at.x * TAU / 3.0).cos())
    });
    let exhibits = [eye_chart, sunset, departures, star, maze, notice, rings, sunset];
    for place in 0..2 * BAYS {
        let centre = vec2((place as f32 + 0.5) * BAY / 2.0, 1.7);
        let shadow = |at: Vec2| (SOOT, 5.0 * (1.12 - at.abs().max_element()).min(0.1));
        canvas.paint(centre + vec2(0.0, 0.05), Vec2::splat(2.24), shadow);
        canvas.fill(centre, Vec2::splat(2.06), BRASS);
        canvas.fill(centre, Vec2::splat(1.96), SOOT);
        exhibits[(first + place) % exhibits.len()](&mut canvas, centre);
    }
    canvas.finish()
}

const EXHIBIT: Vec2 = Vec2::splat(1.9);

fn eye_chart(canvas: &mut Canvas, centre: Vec2) {
    canvas.fill(centre, EXHIBIT, PAPER);
    let rows = [
        "E",
        "F P",
        "T O Z",
        "L P E D",
        "P E C F D",
        "E D F C Z P",
        "F E L O P Z D",
        "D E F P O T E C",
    ];
    let (mut down, mut size) = (-0.63, 0.52);
    for row in rows {
        canvas.write(&BOLD, row, centre + vec2(0.0, down), size, SOOT);
        (down, size) = (down + size * 0.72 + 0.045, size * 0.72);
    }
}

fn departures(canvas: &mut Canvas, centre: Vec2) {
    canvas.write(&BOLD, "DEPARTURES", centre - vec2(0.0, 0.76), 0.22, PAPER);
    let towns =
        ["LISBON", "KYOTO", "NAIROBI", "OSLO", "QUITO", "HOBART", "TBILISI", "DAKAR", "HANOI"];
    for (row, town) in towns.iter().enumerate() {
        let at = centre + vec2(0.0, row as f32 * 0.16 - 0.48);
        canvas.fill(at, vec2(1.8, 0.14), rgb(0x272c35));
        let text =
            format!("{:02}:{:02} {town:<8} GATE {:>2}", 9 + row, row * 35 % 60, row * 7 % 12 + 1);
        canvas.write(&MONO, &text, at, 0.125, rgb(0xffc83d));
    }
}

fn notice(canvas: &mut Canvas, centre: Vec2) {
    canvas.fill(centre, EXHIBIT, rgb(0x173f6b));
    canvas.write(&BOLD, "SMALL PRINT", centre - vec2(0.0, 0.68), 0.25, BRASS);
    let text = [
        "This hall is cut into tiles.",
        "You are sent only those that you face,",
        "over a soft copy of the whole sphere.",
        "Turn away and back, as fast as you like,",
        "and see how soon these lines can be read again.",
        "They get smaller as they go, so a thin link shows here first.",
        "If you can read this one, you have the top level of a large picture.",
    ];
    for (row, line) in text.iter().enumerate() {
        let (down, size) = (row as f32 * 0.18 - 0.32, 0.125 * 0.86f32.powi(row as i32));
        canvas.write(&BOLD, line, centre + vec2(0.0, down), size, PAPER);
    }
}

fn star(canvas: &mut Canvas, centre: Vec2) {
    canvas.paint(centre, EXHIBIT, |at| {
        let spoke = inside((at.to_angle() * 36.0).sin() * at.length() / 36.0);
        (PAPER.lerp(rgb(0xb3262c), spoke * inside(0.88 - at.length())), 1.0)
    });
}

fn rings(canvas: &mut Canvas, centre: Vec2) {
    canvas.paint(centre, EXHIBIT, |at| {
        (rgb(0x10304f).lerp(rgb(0x8fe3d4), 0.5 + 0.5 * (at.length_squared() * 70.0).cos()), 1.0)
    });
}

fn maze(canvas: &mut Canvas, centre: Vec2) {
    canvas.paint(centre, EXHIBIT, |at| {
        let (cell, flip) = ((at / 0.19).fract_gl(), speckle(at / 0.19) < 0.5);
        let cell = if flip { vec2(1.0 - cell.x, cell.y) } else { cell };
        let off = (cell.length().min((cell - 1.0).length()) - 0.5).abs() * 0.19;
        let ground = rgb(0xf2b134).lerp(rgb(0xe4572e), at.y / 1.9 + 0.5);
        (ground.lerp(SOOT, inside(0.028 - off)).lerp(PAPER, inside(0.008 - off)), 1.0)
    });
}

fn sunset(canvas: &mut Canvas, centre: Vec2) {
    canvas.paint(centre, EXHIBIT, |at| {
        let sky = rgb(0x51327a).lerp(rgb(0xffa25c), (at.y + 0.95).min(1.0));
        let mut colour = sky.lerp(rgb(0xfff0b8), inside(0.3 - at.distance(vec2(0.2, -0.15))));
        for ridge in [0.0, 1.0, 2.0, 3.0] {
            let along = at.x * 3.0 + ridge * 2.0 + centre.x;
            let crest = 0.17 * ridge + 0.1 * along.sin() + 0.03 * (along * 3.7).sin().abs();
            let hill = rgb(0xb4527a).lerp(rgb(0x1b1f45), ridge / 3.0);
            colour = colour
                .lerp(hill * (1.0 - 0.2 * lines(at.y - crest, 0.035, 0.01)), inside(at.y - crest));
        }
        (colour, 1.0)
    });
    canvas.write(&BOLD, "SEE THE WHOLE SKY", centre + vec2(0.0, 0.8), 0.15, PAPER);
}

/// The arch between two bays, seen along the hall, with its lamps and its sign.
pub fn arch(bay: usize) -> Sheet {
    let mut canvas = Canvas::new([1024, 1024], ARCH, IRON);
    let hub = vec2(HALF_WIDTH, HALF_WIDTH);
    canvas.paint(hub, ARCH * 2.0, |at| {
        if at.y > 0.0 {
            let (capital, plinth) = (at.y < 0.2, at.y > WALL_HEIGHT - 0.45);
            let width = if capital || plinth { 0.5 } else { 0.4 };
            let across = (HALF_WIDTH - at.x.abs()) / width;
            let flutes = if capital || plinth { 0.0 } else { 0.2 * lines(at.x, 0.07, 0.02) };
            let colour = if capital { BRASS } else { STONE };
            return (
                colour * (0.62 + 0.36 * (across * 2.4).sin() - flutes),
                inside((1.0 - across) * width),
            );
        }
        let (depth, around) = (HALF_WIDTH - at.length(), at.to_angle() / PI * 26.0);
        let ring = vec2((around.rem_euclid(1.0) - 0.5) * 0.39, depth - 0.25).length();
        let iron = inside(0.07 - depth).max(inside(0.035 - (depth - 0.45).abs()));
        let boss = inside(0.05 - ring);
        (IRON.lerp(BRASS, boss), iron.max(inside(0.02 - (ring - 0.17).abs())).max(boss))
    });
    let sign = hub + vec2(0.0, 0.35);
    for side in [-1.0, 1.0] {
        canvas.fill(vec2(hub.x + side * 1.3, 2.1), vec2(0.025, 2.9), IRON);
        let lamp = hub + vec2(side * 2.6, 0.75);
        canvas.fill(lamp + vec2(side * 0.25, -0.3), vec2(0.54, 0.035), IRON);
        canvas.fill(lamp - vec2(0.0, 0.22), vec2(0.07, 0.16), IRON);
        canvas.paint(lamp, Vec2::splat(0.4), |at| {
            (Vec3::ONE.lerp(rgb(0xffcf70), at.length_squared() * 32.0), inside(0.17 - at.length()))
        });
    }
    canvas.fill(sign, vec2(3.5, 0.86), BRASS);
    canvas.fill(sign, vec2(3.43, 0.79), rgb([0x12324a, 0x14513f, 0x6e1f26, 0x15181d][bay]));
    canvas.write(&BOLD, SIGNS[bay][0], sign - vec2(0.0, 0.11), 0.36, PAPER);
    canvas.write(&BOLD, SIGNS[bay][1], sign + vec2(0.0, 0.23), 0.135, BRASS);
    canvas.finish()
}
