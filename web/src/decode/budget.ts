/** How many tiles this device can afford to decode at once. */

import { clamp } from "../sphere";

/** Enough for the middle of the view. With fewer, it is better to show fewer frames. */
const LEAST = 6;
/** Enough for a wide view of a fine grid, or of a pole. */
const MOST = 32;
/** Software decodes about eight tiles on a core, and drawing needs its share. */
const PER_CORE = 4;
/** The budget moves by one step after so many pictures. */
const PICTURES_PER_STEP = 30;
/** Of the time between frames, decoding may take this much before the budget falls. */
const TOO_BUSY = 1.2;
/** It must take less than this for the budget to rise. */
const AT_EASE = 0.7;

/** Starts from the number of cores, and then follows how long pictures take to decode. */
export class Budget {
  /** The most tiles to decode for one picture. */
  decoders: number;
  private most = MOST;
  private loads: number[] = [];

  constructor(cores: number) {
    this.decoders = clamp(cores * PER_CORE, LEAST, MOST);
  }

  /** Notes that a picture of so many tiles took `load` times the span of a frame. */
  note(tiles: number, load: number): void {
    if (this.loads.push(load) < PICTURES_PER_STEP) return;
    const median = this.loads.sort((a, b) => a - b)[PICTURES_PER_STEP / 2] ?? 0;
    this.loads = [];
    if (median > TOO_BUSY) this.set(Math.min(this.decoders, tiles) - 1);
    else if (median < AT_EASE) this.set(this.decoders + 2);
  }

  /** Notes that the browser ran out of decoders with so many open. */
  refused(open: number): void {
    this.most = Math.max(LEAST, Math.min(this.most, open - 1));
    this.set(this.decoders);
  }

  private set(decoders: number): void {
    this.decoders = clamp(decoders, LEAST, this.most);
  }
}
