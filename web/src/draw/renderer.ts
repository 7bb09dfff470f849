/** Draws the latest picture as it is seen along a gaze. */

import type { Decoded } from "../decode/pipeline";
import type { Level } from "../media";
import { axesOf, type Fov, type Gaze, type Layout, type Rect, radians } from "../sphere";
import { tileMesh } from "./mesh";
import { Patch } from "./patch";
import { type Paint, Program } from "./shaders";
import { Textures } from "./textures";

/** The grid's colours, as red, green and blue: the base, then each level from the lowest. */
export const TINTS = [
  [148, 163, 184],
  [251, 113, 133],
  [251, 191, 36],
  [52, 211, 153],
] as const;

const WHOLE: Rect = [0, 0, 1, 1];

/** Holds one picture of one layout. */
export class Renderer {
  /** The picture's frame, once there is one. */
  frame: number | undefined;
  /** The level of each tile that the picture has. */
  levels: ReadonlyMap<number, Level> = new Map();
  private readonly programs: Record<Paint, Program>;
  private readonly base: Textures;
  private readonly tiles: { patch: Patch; textures: Textures; cell: Rect }[];

  constructor(
    private readonly gl: WebGL2RenderingContext,
    layout: Layout,
  ) {
    gl.pixelStorei(gl.UNPACK_ALIGNMENT, 1);
    gl.blendFunc(gl.SRC_ALPHA, gl.ONE_MINUS_SRC_ALPHA);
    const program = (paint: Paint) => new Program(gl, paint);
    this.programs = { planes: program("planes"), frame: program("frame"), tint: program("tint") };
    this.base = new Textures(gl);
    this.tiles = layout.tiles.map((cell, tile) => ({
      patch: new Patch(gl, tileMesh(layout, tile)),
      textures: new Textures(gl),
      cell,
    }));
  }

  /** Replaces the whole picture at once. A tile that it lacks is not drawn from an older one. */
  show({ frame, base, tiles }: Decoded): void {
    this.base.upload(base);
    for (const [tile, { image }] of tiles) this.tiles[tile]?.textures.upload(image);
    this.levels = new Map([...tiles].map(([tile, { level }]) => [tile, level]));
    this.frame = frame;
  }

  /**
   * Fills the canvas, with the grid of tiles on top if asked. Each tile is drawn once, from its own
   * image or else from its part of the base: without a GPU, drawing both costs twice as much.
   */
  draw(gaze: Gaze, fov: Fov, grid: boolean): void {
    const { gl } = this;
    const axes = axesOf(gaze);
    const [right, up, forward] = axes;
    const zoom = (angleDeg: number) => (part: number) => part / Math.tan(radians(angleDeg / 2));
    const camera = [...right.map(zoom(fov[0])), ...up.map(zoom(fov[1])), ...forward];
    const seen = [...this.tiles.entries()].filter(([, { patch }]) => patch.mayShow(axes, fov));
    gl.viewport(0, 0, gl.drawingBufferWidth, gl.drawingBufferHeight);
    gl.disable(gl.BLEND);
    for (const [tile, { patch, textures, cell }] of seen) {
      const [source, crop] = this.levels.has(tile) ? [textures, WHOLE] : [this.base, cell];
      source.bind(this.aim(source.paint, camera, crop));
      patch.draw();
    }
    if (!grid) return;
    gl.enable(gl.BLEND);
    const program = this.aim("tint", camera, WHOLE);
    for (const [tile, { patch }] of seen) {
      const [red, green, blue] = TINTS[(this.levels.get(tile) ?? -1) + 1] ?? TINTS[0];
      gl.uniform3f(program.uniform("tint"), red / 255, green / 255, blue / 255);
      patch.draw();
    }
  }

  free(): void {
    const tiles = this.tiles.flatMap(({ patch, textures }) => [patch, textures]);
    for (const part of [this.base, ...tiles, ...Object.values(this.programs)]) part.free();
  }

  private aim(paint: Paint, camera: number[], crop: Rect): Program {
    const program = this.programs[paint];
    program.use();
    this.gl.uniformMatrix3fv(program.uniform("camera"), false, camera);
    this.gl.uniform4fv(program.uniform("crop"), [...crop]);
    return program;
  }
}
