/** Draws the latest picture as it is seen along a gaze. */

import type { Decoded } from "../decode/pipeline";
import type { Level } from "../media";
import type { Layout, Rect } from "../sphere";
import type { Camera } from "./camera";
import { type Mesh, type Seams, seamsOf, tileMesh } from "./mesh";
import { Patch } from "./patch";
import { type Pass, Program } from "./shaders";
import { Textures } from "./textures";

/** The grid's colours, as red, green and blue: the base, then each level from the lowest. */
export const TINTS = [
  [148, 163, 184],
  [251, 113, 133],
  [251, 191, 36],
  [52, 211, 153],
] as const;

const WHOLE: Rect = [0, 0, 1, 1];
/** Bilinear magnification blurs by about this many pixels, as a standard deviation. */
const BLUR_PIXELS = 0.5;

interface Tile {
  readonly patch: Patch;
  readonly textures: Textures;
  /** Its part of the whole picture. */
  readonly cell: Rect;
}

/** A layout's meshes take longer than a frame to make, and a snapshot needs them again. */
const shapes = new WeakMap<Layout, { mesh: Mesh; seams: Seams; cell: Rect }[]>();

function shapesOf(layout: Layout) {
  const shapeOf = (cell: Rect, tile: number) => {
    const mesh = tileMesh(layout, tile);
    return { mesh, seams: seamsOf(layout, tile, mesh), cell };
  };
  const known = shapes.get(layout) ?? layout.tiles.map(shapeOf);
  shapes.set(layout, known);
  return known;
}

/** Holds one picture at a time. */
export class Renderer {
  /** The picture's frame, once there is one. */
  frame: number | undefined;
  /** The level of each tile that the picture has. The camera's own picture counts as the top everywhere. */
  levels: ReadonlyMap<number, Level> = new Map();
  /** Whether it is that, and so has all its detail in the base's place. */
  isOriginal = false;
  private readonly programs = new Map<string, Program>();
  private readonly base: Textures;
  private tiles: Tile[];

  constructor(
    private readonly gl: WebGL2RenderingContext,
    private layout: Layout,
  ) {
    gl.pixelStorei(gl.UNPACK_ALIGNMENT, 1);
    gl.blendFunc(gl.SRC_ALPHA, gl.ONE_MINUS_SRC_ALPHA);
    this.base = new Textures(gl);
    this.tiles = this.makeTiles();
  }

  /**
   * Forgets the picture, for a new take. It keeps its programs, and its meshes if the layout is the
   * same: making those holds up the page's thread, and with it the picture and every voice.
   */
  begin(layout: Layout): void {
    const old = this.layout;
    this.layout = layout;
    this.frame = undefined;
    this.levels = new Map();
    if (JSON.stringify(layout) === JSON.stringify(old)) {
      shapes.set(layout, shapesOf(old));
      return;
    }
    this.freeTiles();
    this.tiles = this.makeTiles();
  }

  /** Replaces the whole picture at once. A tile that it lacks is not drawn from an older one. */
  show({ frame, base, tiles, isOriginal = false }: Decoded): void {
    this.base.upload(base);
    for (const [tile, { image }] of tiles) this.tiles[tile]?.textures.upload(image);
    this.isOriginal = isOriginal;
    this.levels = isOriginal
      ? new Map(this.tiles.map((_, tile) => [tile, 2]))
      : new Map([...tiles].map(([tile, { level }]) => [tile, level]));
    this.frame = frame;
  }

  /**
   * Fills the viewport, with the grid of tiles on top if asked. Each tile is drawn once, from its own
   * image or else from its part of the base: without a GPU, drawing both costs twice as much.
   */
  draw(view: Camera, grid: boolean): void {
    const { gl } = this;
    const camera = view.flat();
    const seen = [...this.tiles.entries()].filter(([, { patch }]) => patch.mayShow(view));
    const hasImage = (tile: number) => this.levels.has(tile) && !this.isOriginal;
    gl.disable(gl.BLEND);
    for (const [tile, { patch, textures, cell }] of seen) {
      const [source, crop] = hasImage(tile) ? [textures, WHOLE] : [this.base, cell];
      this.use("opaque", source, camera, crop);
      patch.draw();
    }
    gl.enable(gl.BLEND);
    const isSeen = new Set(seen.map(([tile]) => tile));
    for (const [tile, parts] of seen) {
      const beside = parts.patch.neighbours.filter((other) => isSeen.has(other));
      if (hasImage(tile)) this.blendSeams(tile, parts, beside, camera);
    }
    if (!grid) return;
    const program = this.use("outline", this.base, camera, WHOLE);
    for (const [tile, { patch }] of seen) {
      const [red, green, blue] = TINTS[(this.levels.get(tile) ?? -1) + 1] ?? TINTS[0];
      gl.uniform3f(program.uniform("tint"), red / 255, green / 255, blue / 255);
      patch.draw();
    }
  }

  free(): void {
    this.freeTiles();
    for (const part of [this.base, ...this.programs.values()]) part.free();
  }

  private makeTiles(): Tile[] {
    const { gl } = this;
    return shapesOf(this.layout).map(({ mesh, seams, cell }) => {
      return { patch: new Patch(gl, mesh, seams), textures: new Textures(gl), cell };
    });
  }

  private freeTiles(): void {
    for (const part of this.tiles.flatMap(({ patch, textures }) => [patch, textures])) part.free();
  }

  /**
   * Softens a tile toward each neighbour that shows less, so that sharpness has no step. Beside the
   * base it fades into the base. Beside a lower level, which this tile lacks, into a blur of itself.
   */
  private blendSeams(tile: number, parts: Tile, neighbours: number[], camera: number[]): void {
    const { patch, textures, cell } = parts;
    const level = this.levels.get(tile) ?? 0;
    const lower = neighbours.filter((other) => (this.levels.get(other) ?? level) < level);
    const blur = (axis: 0 | 1) => {
      const steps = lower.map((other) => this.detail(tile, axis) / this.detail(other, axis));
      // The blur that takes a pixel of this tile to one of the neighbour's.
      return (BLUR_PIXELS * Math.sqrt(Math.max(1, ...steps) ** 2 - 1)) / textures.size[axis];
    };
    const [across, down] = [blur(0), blur(1)];
    // A lower level may have as many pixels, and only be quantised more coarsely.
    if (across + down > 0) {
      const program = this.use("blurredSeam", textures, camera, WHOLE);
      this.gl.uniform2f(program.uniform("blur"), across, down);
      patch.drawSeams(lower);
    }
    const bare = neighbours.filter((other) => !this.levels.has(other));
    if (bare.length > 0) {
      this.use("seam", this.base, camera, cell);
      patch.drawSeams(bare);
    }
  }

  /** How many pixels the whole picture would have, across or down, at a tile's present size. */
  private detail(tile: number, axis: 0 | 1): number {
    const parts = this.tiles[tile];
    return parts ? parts.textures.size[axis] / parts.cell[axis ? 3 : 2] : 1;
  }

  private use(pass: Pass, source: Textures, camera: number[], crop: Rect): Program {
    const key = `${source.paint} ${pass}`;
    const program = this.programs.get(key) ?? new Program(this.gl, source.paint, pass);
    this.programs.set(key, program);
    program.use();
    this.gl.uniformMatrix3fv(program.uniform("camera"), false, camera);
    this.gl.uniform4fv(program.uniform("crop"), [...crop]);
    source.bind(program);
    return program;
  }
}
