/** Pointers and the recording mark in a headset, which shows nothing of the page but what WebGL draws. */

import { type Camera, combine } from "../draw/camera";
import { Patch } from "../draw/patch";
import { Program } from "../draw/shaders";
import { Textures } from "../draw/textures";
import { markerOf, spotAt, tintOf } from "../room/markers";
import type { Room } from "../room/room";
import { axesOf, dot, type Fov, type Gaze, type Vec3 } from "../sphere";

/** A spot beyond this much of the view gets an arrow, as a lens is blurred toward its rim. */
const CLEAR_FOV: Fov = [60, 60];
/** A marker's square has this many pixels, and reaches this far from its centre: 11 degrees. */
const SIDE_PX = 256;
const REACH = 0.2;
const RING = "M30 0a30 30 0 1 0 0 .1zM22 0a22 22 0 1 1 0-.1z";
const ARROW = "M30 0-24-24-12 0-24 24z";

/** A shape with words under it. The shape is turned clockwise by `turnRad`. */
interface Marker {
  readonly text: string;
  readonly tint: string;
  readonly shape: string;
  readonly turnRad: number;
}

const RECORDING: Marker = {
  text: "Recording",
  tint: "#f43f5e",
  shape: "M16 0a16 16 0 1 0 0 .1z",
  turnRad: 0,
};
// biome-ignore format: one vertex to a line
const SQUARE = Float32Array.of(
  -1, 1, 1, 0, 0,
  1, 1, 1, 1, 0,
  -1, -1, 1, 0, 1,
  1, -1, 1, 1, 1,
);

/** Draws a ring with a name on each spot that is pointed at, or an arrow toward it. */
export class Markers {
  private readonly program: Program;
  private readonly square: Patch;
  /** By participant: its marker's image, and what that shows. */
  private readonly images = new Map<number | "recording", { textures: Textures; shows: string }>();

  constructor(
    private readonly gl: WebGL2RenderingContext,
    private readonly room: Room,
  ) {
    this.program = new Program(gl, "frame", "opaque");
    const mesh = { vertices: SQUARE, indices: Uint16Array.of(0, 1, 2, 2, 1, 3) };
    this.square = new Patch(gl, mesh, { indices: new Uint16Array(), neighbours: new Map() });
  }

  /** Draws them all for one eye of a head that looks along `gaze`. */
  draw(camera: Camera, gaze: Gaze): void {
    const { room } = this;
    for (const [id, spot] of room.pointers) {
      const { at, inView } = markerOf(spot, gaze, CLEAR_FOV);
      const [shape, turnRad] = inView ? [RING, 0] : [ARROW, Math.atan2(-at[1], at[0])];
      const image = this.image(id, { text: room.nameOf(id), tint: tintOf(id), shape, turnRad });
      this.drawAt(camera, inView ? spot : spotAt(at, gaze, CLEAR_FOV), image);
    }
    if (room.isRecorded) {
      this.drawAt(camera, spotAt([0, 1], gaze, CLEAR_FOV), this.image("recording", RECORDING));
    }
  }

  free(): void {
    for (const { textures } of this.images.values()) textures.free();
    this.square.free();
    this.program.free();
  }

  private drawAt(camera: Camera, spot: Gaze, textures: Textures): void {
    const { gl, program } = this;
    const [right, up, forward] = axesOf(spot);
    const axes = [combine(right, REACH), combine(up, REACH), forward];
    const ofSquare = camera.flatMap((row: Vec3) => axes.map((axis) => dot(row, axis)));
    program.use();
    gl.uniformMatrix3fv(program.uniform("camera"), false, ofSquare);
    gl.uniform4f(program.uniform("crop"), 0, 0, 1, 1);
    textures.bind(program);
    gl.enable(gl.BLEND);
    this.square.draw();
  }

  private image(id: number | "recording", marker: Marker): Textures {
    const [shows, known] = [
      `${marker.turnRad.toFixed(1)} ${marker.shape} ${marker.text}`,
      this.images.get(id),
    ];
    if (known?.shows === shows) return known.textures;
    const textures = known?.textures ?? new Textures(this.gl);
    const frame = new VideoFrame(paint(marker), { timestamp: 0 });
    textures.upload(frame);
    frame.close();
    this.images.set(id, { textures, shows });
    return textures;
  }
}

function paint({ text, tint, shape, turnRad }: Marker): OffscreenCanvas {
  const canvas = new OffscreenCanvas(SIDE_PX, SIDE_PX);
  const pen = canvas.getContext("2d");
  if (!pen) return canvas;
  pen.translate(SIDE_PX / 2, SIDE_PX / 2);
  pen.font = "600 28px system-ui, sans-serif";
  pen.textAlign = "center";
  pen.fillStyle = tint;
  pen.strokeStyle = "#0a0e17";
  pen.lineJoin = "round";
  pen.lineWidth = 6;
  pen.strokeText(text, 0, 66, SIDE_PX - 8);
  pen.fillText(text, 0, 66, SIDE_PX - 8);
  pen.rotate(turnRad);
  const path = new Path2D(shape);
  pen.stroke(path);
  pen.fill(path, "evenodd");
  return canvas;
}
