/** Draws the latest picture as it is seen along a gaze. */

import { axesOf, type Fov, type Gaze, type Layout, radians, tileCount } from "../core/sphere";
import type { Level } from "../core/unit";
import { sphereMesh, tileMesh } from "./mesh";
import { Patch } from "./patch";
import type { Decoded } from "./pool";
import { type Paint, Program } from "./shaders";

/** The grid's colours, as red, green and blue: the base, then each level from the lowest. */
export const TINTS = [
  [148, 163, 184],
  [251, 113, 133],
  [251, 191, 36],
  [52, 211, 153],
] as const;

/** The base lies on a larger sphere than the tiles, so it shows wherever they do not. */
const BASE_RADIUS = 2;

/** Opens the kind of context that a {@link Renderer} needs. */
export function openContext(canvas: HTMLCanvasElement): WebGL2RenderingContext | null {
  return canvas.getContext("webgl2", { alpha: false, antialias: false });
}

/** Holds one picture of one layout. */
export class Renderer {
  /** The level of each tile that the picture has. */
  levels: ReadonlyMap<number, Level> = new Map();
  private readonly programs: Record<Paint, Program>;
  private readonly base: Patch;
  private readonly tiles: Patch[];

  constructor(
    private readonly gl: WebGL2RenderingContext,
    layout: Layout,
  ) {
    gl.pixelStorei(gl.UNPACK_ALIGNMENT, 1);
    gl.blendFunc(gl.SRC_ALPHA, gl.ONE_MINUS_SRC_ALPHA);
    const program = (paint: Paint) => new Program(gl, paint);
    this.programs = { planes: program("planes"), frame: program("frame"), tint: program("tint") };
    this.base = new Patch(gl, sphereMesh(layout.projection));
    const length = tileCount(layout);
    this.tiles = Array.from({ length }, (_, tile) => new Patch(gl, tileMesh(layout, tile)));
  }

  /** Replaces the whole picture at once. A tile that it lacks is not drawn from an older one. */
  show({ base, tiles }: Decoded): void {
    this.base.upload(base);
    for (const [tile, { image }] of tiles) this.tiles[tile]?.upload(image);
    this.levels = new Map([...tiles].map(([tile, { level }]) => [tile, level]));
  }

  /** Fills the canvas, with the grid of tiles on top if asked. */
  draw(gaze: Gaze, fov: Fov, grid: boolean): void {
    const { gl } = this;
    const [right, up, forward] = axesOf(gaze);
    const zoom = (angleDeg: number) => (part: number) => part / Math.tan(radians(angleDeg / 2));
    const camera = [...right.map(zoom(fov[0])), ...up.map(zoom(fov[1])), ...forward];
    gl.viewport(0, 0, gl.drawingBufferWidth, gl.drawingBufferHeight);
    gl.clear(gl.DEPTH_BUFFER_BIT);
    gl.disable(gl.BLEND);
    gl.enable(gl.DEPTH_TEST);
    // Tiles go first, so that the depth test spares shading the base behind them.
    for (const [tile, patch] of this.tiles.entries()) {
      if (this.levels.has(tile)) this.drawImage(patch, camera, 1);
    }
    this.drawImage(this.base, camera, BASE_RADIUS);
    if (grid) this.drawGrid(camera);
  }

  free(): void {
    for (const patch of [this.base, ...this.tiles]) patch.free();
    for (const program of Object.values(this.programs)) program.free();
  }

  private drawImage(patch: Patch, camera: number[], radius: number): void {
    const program = this.aim(patch.paint, camera, radius);
    if (patch.paint === "planes") {
      this.gl.uniformMatrix4fv(program.uniform("colours"), false, patch.colours);
    }
    patch.draw();
  }

  private drawGrid(camera: number[]): void {
    const [{ gl }, program] = [this, this.aim("tint", camera, 1)];
    gl.disable(gl.DEPTH_TEST);
    gl.enable(gl.BLEND);
    for (const [tile, patch] of this.tiles.entries()) {
      const [red, green, blue] = TINTS[(this.levels.get(tile) ?? -1) + 1] ?? TINTS[0];
      gl.uniform3f(program.uniform("tint"), red / 255, green / 255, blue / 255);
      patch.draw();
    }
  }

  private aim(paint: Paint, camera: number[], radius: number): Program {
    const program = this.programs[paint];
    program.use();
    this.gl.uniformMatrix3fv(program.uniform("camera"), false, camera);
    this.gl.uniform1f(program.uniform("radius"), radius);
    return program;
  }
}
