/** Puts fragments back together. They may come in any order, twice, and from several relays. */

import { checksum, type Header, type Micros, ms, type Unit, type UnitId } from "../unit";
import { Malformed } from "../wire/bytes";
import type { Fragment } from "../wire/media";
import type { Run } from "../wire/report";

/** A relay may leave a unit half sent and finish it for as long as a chain can need it. */
const PATIENCE = ms(12_000);
/** The most unfinished units, and their total size. Beyond either, the stalest are dropped. */
const MAX_UNITS = 4096;
const MAX_BYTES = 32 << 20;
/** The most separate pieces of one unit: half the packets of a large one. */
const MAX_PIECES = 1024;

interface Unfinished extends Unit {
  touched: Micros;
  /** The runs of bytes that have come, with gaps between them. */
  pieces: Run[];
}

const keyOf = ({ frame, track }: UnitId) => frame * 2 ** 16 + track;

/** The units of one take that have partly arrived. */
export class Assembler {
  /** The longest untouched first. */
  private readonly unfinished = new Map<number, Unfinished>();
  private bytes = 0;

  /**
   * Adds a fragment, and returns its unit if that is now whole and has a good checksum. Throws
   * {@link Malformed} at fragments that cannot all be true.
   */
  push(now: Micros, fragment: Fragment): Unit | undefined {
    this.sweep(now);
    const { header } = fragment;
    const key = keyOf(header);
    const unit = this.remove(key) ?? {
      header,
      bytes: new Uint8Array(header.size),
      touched: now,
      pieces: [],
    };
    if (!add(unit, now, fragment)) {
      this.unfinished.set(key, unit);
      this.bytes += header.size;
      return undefined;
    }
    if (checksum(unit.bytes) !== header.checksum) throw new Malformed("checksum");
    return { header, bytes: unit.bytes };
  }

  /** The runs that a unit lacks, in order; none unless some of it has come. */
  gaps(id: UnitId): Run[] {
    const unit = this.unfinished.get(keyOf(id));
    if (!unit) return [];
    const pieces = unit.pieces.toSorted((a, b) => a[0] - b[0]);
    return [0, ...pieces.map(([, end]) => end)]
      .map((start, index): Run => [start, pieces[index]?.[0] ?? unit.header.size])
      .filter(([start, end]) => start < end);
  }

  private remove(key: number): Unfinished | undefined {
    const unit = this.unfinished.get(key);
    this.unfinished.delete(key);
    this.bytes -= unit?.header.size ?? 0;
    return unit;
  }

  private sweep(now: Micros): void {
    for (const [key, { touched }] of this.unfinished) {
      const full = this.unfinished.size >= MAX_UNITS || this.bytes >= MAX_BYTES;
      if (!full && now - touched <= PATIENCE) return;
      this.remove(key);
    }
  }
}

/** Returns whether the unit is whole. */
function add(unit: Unfinished, now: Micros, { header, offset, bytes }: Fragment): boolean {
  if (!agree(unit.header, header) || unit.pieces.length > MAX_PIECES) {
    throw new Malformed("fragments of a unit");
  }
  unit.touched = now;
  unit.bytes.set(bytes, offset);
  let [start, end] = [offset, offset + bytes.length];
  unit.pieces = unit.pieces.filter(([from, to]) => {
    const apart = to < start || from > end;
    if (!apart) [start, end] = [Math.min(start, from), Math.max(end, to)];
    return apart;
  });
  unit.pieces.push([start, end]);
  return end - start === header.size;
}

const agree = (a: Header, b: Header) =>
  a.parent === b.parent &&
  a.captured === b.captured &&
  a.size === b.size &&
  a.checksum === b.checksum;
