/** The compressed units that a decoder may yet need. */

import type { Unit } from "../media";

/** Thrice what the longest chains take on a link of 100 Mbit/s. */
const MAX_BYTES = 160 << 20;

/**
 * Keeps one take's units for as long as a chain can need them, on tracks out of view too: a relay
 * never sends a viewer the same unit twice.
 */
export class UnitBuffer {
  private readonly frames = new Map<number, Map<number, Unit>>();
  private bytes = 0;
  private advancedTo = -1;

  constructor(private readonly maxChainFrames: number) {}

  add(unit: Unit): void {
    const [{ track, frame }, size] = [unit, unit.bytes.length];
    if (this.bytes + size > MAX_BYTES || this.get(track, frame)) return;
    this.frames.set(frame, (this.frames.get(frame) ?? new Map()).set(track, unit));
    this.bytes += size;
  }

  get(track: number, frame: number): Unit | undefined {
    return this.frames.get(frame)?.get(track);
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

  /** Drops what no chain to `frame` or a later one can hold. */
  advance(frame: number): void {
    const restarted = [];
    for (const [at, units] of this.frames) {
      if (at <= this.advancedTo || at > frame) continue;
      for (const unit of units.values()) if (unit.parent === null) restarted.push(unit);
    }
    this.advancedTo = frame;
    for (const [at, units] of this.frames) {
      const dropped = at < frame - this.maxChainFrames ? [...units.values()] : [];
      for (const keyframe of restarted) {
        const unit = units.get(keyframe.track);
        if (unit && at < keyframe.frame) dropped.push(unit);
      }
      for (const unit of dropped) if (units.delete(unit.track)) this.bytes -= unit.bytes.length;
      if (units.size === 0) this.frames.delete(at);
    }
  }
}
