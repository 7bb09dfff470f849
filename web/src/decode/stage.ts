/** One take, from its units to decoded pictures. */

import type { Sight } from "../mail";
import type { Picture, Take } from "../media";
import { coverage, type Fov, type Gaze, gaze, wrapDeg } from "../sphere";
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
  readonly shelf: Shelf;
  private readonly pool: Pool;
  private waiting: Picture | undefined;
  private undrawn = 0;
  private decoding = false;
  private closed = false;
  private last: { readonly atMs: number; readonly gaze: Gaze } | undefined;

  constructor(
    readonly take: Take,
    codec: string,
    budget: Budget,
    private readonly sight: () => Sight,
    private readonly deliver: (decoded: Decoded) => void,
  ) {
    this.shelf = new Shelf(take.maxChainFrames);
    this.pool = new Pool(take, codec, this.shelf, budget);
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
    const wider: Fov = [fov[0] + 2 * MARGIN_DEG, fov[1] + 2 * MARGIN_DEG];
    const tiles = (along: Gaze, within: Fov) => coverage(this.take.layout, along, within).keys();
    return new Set([...tiles(gaze, fov), ...tiles(ahead, wider), ...tiles(gaze, wider)]);
  }
}

/** Where a head will be that goes on for so many steps like its last. */
function extrapolate(from: Gaze, to: Gaze, steps: number): Gaze {
  const yawDeg = to.yawDeg + wrapDeg(to.yawDeg - from.yawDeg) * steps;
  return gaze(yawDeg, to.pitchDeg + (to.pitchDeg - from.pitchDeg) * steps);
}
