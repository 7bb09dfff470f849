/** Which units a viewer can decode: those that have arrived with their whole chains. */

import { type Header, type Level, MAX_CHAIN_FRAMES, SOUND, trackOf, type UnitId } from "../unit";
import { MAX_HOLDS } from "../wire/report";

/** The most units that wait for an ancestor. */
const MAX_ORPHANS = 2048;
/** A track's frames are remembered this far behind its newest: more than any chain spans. */
const MEMORY_FRAMES = 2 * MAX_CHAIN_FRAMES;

/** The recent frames of one track. */
class FrameSet {
  newest = -1;
  /** Each frame lies in the slot of its remainder. */
  private readonly slots = new Int32Array(MEMORY_FRAMES).fill(-1);

  insert(frame: number): void {
    this.newest = Math.max(this.newest, frame);
    if (frame > this.newest - MEMORY_FRAMES) this.slots[frame % MEMORY_FRAMES] = frame;
  }

  remove(frame: number): void {
    if (this.contains(frame)) this.slots[frame % MEMORY_FRAMES] = -1;
  }

  contains(frame: number): boolean {
    return this.slots[frame % MEMORY_FRAMES] === frame && frame > this.newest - MEMORY_FRAMES;
  }
}

/** The headers of one take. */
export class Stock {
  private readonly arrived: FrameSet[];
  private readonly decodable: FrameSet[];
  /** Oldest first. */
  private orphans: Header[] = [];

  constructor(tracks: number) {
    this.arrived = Array.from({ length: tracks }, () => new FrameSet());
    this.decodable = Array.from({ length: tracks }, () => new FrameSet());
  }

  /** Whether this is a unit of the take that has not arrived. */
  lacks({ track, frame }: UnitId): boolean {
    return this.arrived[track]?.contains(frame) === false;
  }

  /** The highest level, up to `ceiling`, at which a tile of a frame can be decoded. */
  best(tile: number, frame: number, ceiling = 2): Level | null {
    const usable = (level: Level) => level <= ceiling && this.has(trackOf(tile, level), frame);
    return ([2, 1, 0] as const).find(usable) ?? null;
  }

  /** Adds a unit that it lacks, and returns all that can be decoded because of it. */
  add(header: Header): Header[] {
    const { track, parent } = header;
    this.arrived[track]?.insert(header.frame);
    if (parent !== null && !this.has(track, parent)) {
      this.adopt(header);
      return [];
    }
    const freed = [header];
    for (const { frame } of freed) {
      this.decodable[track]?.insert(frame);
      const isChild = (orphan: Header) => orphan.track === track && orphan.parent === frame;
      freed.push(...this.orphans.filter(isChild));
      this.orphans = this.orphans.filter((orphan) => !isChild(orphan));
    }
    return freed;
  }

  /** The newest decodable unit of the base, and of the tracks that are most up to date. */
  newest(): UnitId[] {
    const isTile = (id: UnitId) => Number(id.track > SOUND);
    const newest = Math.max(...this.decodable.map((set) => set.newest));
    return this.decodable
      .map((set, track) => ({ track, frame: set.newest }))
      .filter((id) => id.frame >= 0 && id.frame > newest - MEMORY_FRAMES)
      .sort((a, b) => isTile(a) - isTile(b) || b.frame - a.frame)
      .slice(0, MAX_HOLDS);
  }

  private has(track: number, frame: number): boolean {
    return this.decodable[track]?.contains(frame) ?? false;
  }

  private adopt(orphan: Header): void {
    this.orphans = this.orphans.filter((other) => other.frame + MEMORY_FRAMES > orphan.frame);
    const oldest = this.orphans.length === MAX_ORPHANS ? this.orphans.shift() : undefined;
    if (oldest) this.arrived[oldest.track]?.remove(oldest.frame);
    this.orphans.push(orphan);
  }
}
