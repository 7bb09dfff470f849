/** One take, from its units to decoded pictures. */

import { Atlas } from "../core/atlas";
import type { Picture } from "../core/screen";
import { type Gaze, gaze, wrapDeg } from "../core/sphere";
import type { Pictures, Take } from "../core/unit";
import type { Sight } from "../mail";
import type { Budget } from "./budget";
import { release } from "./image";
import { type Decoded, imagesOf, Pool } from "./pool";
import { Shelf } from "./shelf";

/** Tiles this far beyond the screen are decoded too: a head turns before the next picture. */
const MARGIN_DEG = 5;
/** So are those where the head will be after this long, which is time to decode a chain. */
const LEAD_MS = 100;
/** The most pictures on their way to the canvas. A page that is busy or hidden gets no more. */
const MAX_UNDRAWN = 2;

/** Decodes the newest picture whenever the last is done, so a slow device skips frames. */
export class Stage {
  readonly shelf = new Shelf();
  private readonly atlas: Atlas;
  private readonly pool: Pool;
  private waiting: Picture | undefined;
  private undrawn = 0;
  private decoding = false;
  private closed = false;
  private last: { readonly atMs: number; readonly gaze: Gaze } | undefined;

  constructor(
    readonly take: Take,
    pictures: Pictures,
    budget: Budget,
    private readonly sight: () => Sight,
    private readonly deliver: (decoded: Decoded) => void,
  ) {
    this.atlas = new Atlas(take.layout);
    this.pool = new Pool(take, pictures, this.shelf, budget);
  }

  /** Takes in a picture that is due. Its units are on the shelf. */
  offer(picture: Picture): void {
    this.shelf.advance(picture.frame);
    this.waiting = picture;
    void this.decode();
  }

  /** Notes that the page is done with a picture. */
  onTaken(): void {
    this.undrawn--;
    void this.decode();
  }

  close(): void {
    this.closed = true;
    this.pool.close();
  }

  private async decode(): Promise<void> {
    const picture = this.waiting;
    if (!picture || this.decoding || this.closed || this.undrawn >= MAX_UNDRAWN) return;
    this.waiting = undefined;
    this.decoding = true;
    const decoded = await this.pool.decode(picture, this.wanted());
    this.decoding = false;
    if (decoded && this.closed) imagesOf(decoded).forEach(release);
    else if (decoded) {
      this.undrawn++;
      this.deliver(decoded);
    }
    void this.decode();
  }

  /** The tiles to decode, the most needed first. */
  private wanted(): Set<number> {
    const [{ gaze, fov }, atMs] = [this.sight(), performance.now()];
    const last = this.last ?? { atMs, gaze };
    this.last = { atMs, gaze };
    const ahead = extrapolate(last.gaze, gaze, LEAD_MS / Math.max(atMs - last.atMs, LEAD_MS / 4));
    const nearby = [gaze, ahead].flatMap((along) => this.atlas.around(along, fov));
    return new Set(nearby.filter((near) => near.viewGapDeg < MARGIN_DEG).map((near) => near.tile));
  }
}

/** Where a head will be that goes on for so many steps like its last. */
function extrapolate(from: Gaze, to: Gaze, steps: number): Gaze {
  const yawDeg = to.yawDeg + wrapDeg(to.yawDeg - from.yawDeg) * steps;
  return gaze(yawDeg, to.pitchDeg + (to.pitchDeg - from.pitchDeg) * steps);
}
