/** The compressed units that a decoder may yet need. */

import type { Unit } from "../media";

/** Thrice what the longest chains take on a link of 100 Mbit/s. */
const MAX_BYTES = 160 << 20;

/**
 * Keeps one take's units for as long as a chain can need them, on tracks out of view too: a relay
 * never sends a viewer the same unit twice.
 */
export class UnitBuffer {
  /** By track, and then by frame. */
  private readonly tracks = new Map<number, Map<number, Unit>>();
  private bytes = 0;
  /** The keyframes that the picture has yet to reach. */
  private keyframes: Unit[] = [];

  constructor(private readonly maxChainFrames: number) {}

  add(unit: Unit): void {
    const [{ track, frame }, size] = [unit, unit.bytes.length];
    if (this.bytes + size > MAX_BYTES || this.get(track, frame)) return;
    this.tracks.set(track, (this.tracks.get(track) ?? new Map()).set(frame, unit));
    this.bytes += size;
    if (unit.parent === null) this.keyframes.push(unit);
  }

  get(track: number, frame: number): Unit | undefined {
    return this.tracks.get(track)?.get(frame);
  }

  /** A unit after its ancestors, from the keyframe on; nothing if one of them is missing. */
  chain(track: number, frame: number): Unit[] | undefined {
    const chain = [];
    for (let at: number | null = frame; at !== null; ) {
      const unit = this.get(track, at);
      if (!unit) return undefined;
      chain.push(unit);
      at = unit.parent;
    }
    return chain.reverse();
  }

  /**
   * What a track's next picture from `frame` on will be predicted from, as far as that has come and lies
   * before that frame. It is empty unless the track has a whole chain within `reach` frames of it.
   */
  ancestors(track: number, frame: number, reach: number): Unit[] {
    for (let step = 0; step < 2 * reach && this.tracks.has(track); step++) {
      const at = step < reach ? frame + step : frame + reach - 1 - step;
      const chain = this.get(track, at) && this.chain(track, at);
      if (chain) return chain.filter((unit) => unit.frame < frame);
    }
    return [];
  }

  /** Drops what no chain to `frame` or a later one can hold. */
  advance(frame: number): void {
    for (const keyframe of this.keyframes) {
      if (keyframe.frame <= frame) this.dropBefore(keyframe.track, keyframe.frame);
    }
    this.keyframes = this.keyframes.filter((keyframe) => keyframe.frame > frame);
    for (const track of this.tracks.keys()) this.dropBefore(track, frame - this.maxChainFrames);
  }

  private dropBefore(track: number, frame: number): void {
    const units = this.tracks.get(track);
    for (const unit of units?.values() ?? []) {
      if (unit.frame < frame && units?.delete(unit.frame)) this.bytes -= unit.bytes.length;
    }
    if (units?.size === 0) this.tracks.delete(track);
  }
}
