/** One take, from its units to the canvas. */

import { Atlas } from "../core/atlas";
import type { Picture } from "../core/screen";
import { type Fov, type Gaze, gaze, wrapDeg } from "../core/sphere";
import type { Level, Pictures, Take } from "../core/unit";
import type { Budget } from "./budget";
import { Pool } from "./pool";
import { Renderer } from "./renderer";
import { Shelf } from "./shelf";

/** Tiles this far beyond the screen are decoded too: a head turns before the next picture. */
const MARGIN_DEG = 5;
/** So are those where the head will be after this long, which is time to decode a chain. */
const LEAD_MS = 100;

/** A head and a screen, as the page has them now. */
export interface Sight {
  readonly gaze: Gaze;
  readonly fov: Fov;
}

/** Decodes the newest picture whenever the last is done, so a slow device skips frames. */
export class Stage {
  readonly shelf = new Shelf();
  readonly atlas: Atlas;
  /** The frame that the renderer holds. */
  frame: number | undefined;
  private readonly pool: Pool;
  private renderer: Renderer;
  private waiting: Picture | undefined;
  private decoding = false;
  private closed = false;
  private last: { readonly atMs: number; readonly gaze: Gaze } | undefined;

  constructor(
    readonly take: Take,
    pictures: Pictures,
    private readonly gl: WebGL2RenderingContext,
    budget: Budget,
    private readonly sight: Sight,
    private readonly onShown: (frame: number) => void,
  ) {
    this.atlas = new Atlas(take.layout);
    this.pool = new Pool(take, pictures, this.shelf, budget);
    this.renderer = new Renderer(gl, take.layout);
  }

  /** The level of each tile that is drawn. */
  get levels(): ReadonlyMap<number, Level> {
    return this.renderer.levels;
  }

  /** Takes in a picture that is due. Its units are on the shelf. */
  offer(picture: Picture): void {
    this.waiting = picture;
    if (!this.decoding) void this.decode();
  }

  draw(grid: boolean): void {
    if (this.frame !== undefined) this.renderer.draw(this.sight.gaze, this.sight.fov, grid);
  }

  /** Starts again after the browser has taken WebGL's memory away and given it back. */
  restore(): void {
    this.renderer = new Renderer(this.gl, this.take.layout);
    this.frame = undefined;
  }

  close(): void {
    this.closed = true;
    this.pool.close();
    this.renderer.free();
  }

  private async decode(): Promise<void> {
    this.decoding = true;
    while (this.waiting && !this.closed) {
      const picture = this.waiting;
      this.waiting = undefined;
      const decoded = await this.pool.decode(picture, this.wanted());
      if (!decoded || this.closed) continue;
      this.renderer.show(decoded);
      this.frame = decoded.frame;
      this.onShown(decoded.frame);
    }
    this.decoding = false;
  }

  /** The tiles to decode, the most needed first. */
  private wanted(): Set<number> {
    const [{ gaze, fov }, atMs] = [this.sight, performance.now()];
    const last = this.last ?? { atMs, gaze };
    this.last = { atMs, gaze };
    const ahead = extrapolate(last.gaze, gaze, LEAD_MS / Math.max(atMs - last.atMs, LEAD_MS / 6));
    const nearby = [gaze, ahead].flatMap((along) => this.atlas.around(along, fov));
    return new Set(nearby.filter((near) => near.viewGapDeg < MARGIN_DEG).map((near) => near.tile));
  }
}

/** Where a head will be that goes on for so many steps like its last. */
function extrapolate(from: Gaze, to: Gaze, steps: number): Gaze {
  const yawDeg = to.yawDeg + wrapDeg(to.yawDeg - from.yawDeg) * steps;
  return gaze(yawDeg, to.pitchDeg + (to.pitchDeg - from.pitchDeg) * steps);
}
