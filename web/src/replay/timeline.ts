/** A recording's time line, on which its takes follow each other without a pause. */

import type { Outline, Place } from "./types";

/** A stretch of a recording that has no picture. Times are in seconds from its start. */
export interface Gap {
  readonly startS: number;
  readonly endS: number;
  /** The camera never saved it; no relay can reach it at present; or it was saved, and is gone. */
  readonly cause: "unsaved" | "unreachable" | "lost";
}

/** One unbroken run of the camera. */
export interface TakeSpan {
  readonly startS: number;
  readonly endS: number;
  /** When it began, in milliseconds since 1970. */
  readonly beganMs: number;
}

/** A moment of the time line before which the camera was away. */
export interface Restart {
  readonly atS: number;
  readonly filmedMs: number;
}

type Entry = TakeSpan & Outline["takes"][number];

/** A time in a link has three decimals, and must still name its own frame. */
const ROUNDING_S = 0.0006;

export class Timeline {
  readonly takes: readonly Entry[];
  readonly durationS: number;

  constructor(outline: Outline) {
    let endS = 0;
    this.takes = outline.takes.map((it) => {
      const startS = endS;
      endS += (it.saved.at(-1)?.[1] ?? 0) / it.take.fps;
      return { ...it, startS, endS, beganMs: it.began_ms };
    });
    this.durationS = endS;
  }

  /** Where a take begins after another, or goes on after its camera was away. */
  get restarts(): Restart[] {
    return this.takes.flatMap(({ take, saved, stalls_ms = [] }, nth) => {
      const [first, end] = [saved[0]?.[0] ?? 0, saved.at(-1)?.[1] ?? 0];
      const frames = stalls_ms.map(([frame]) => frame).filter((it) => first < it && it < end);
      return (nth > 0 ? [0, ...frames] : frames).map((frame) => {
        const place = { take: take.id, frame };
        return { atS: this.timeOf(place), filmedMs: this.filmedMs(place) ?? 0 };
      });
    });
  }

  /** When a frame was filmed, in milliseconds since 1970. */
  filmedMs({ take, frame }: Place): number | undefined {
    const entry = this.takes.find((it) => it.take.id === take);
    const delayMs = entry?.stalls_ms?.findLast(([first]) => first <= frame)?.[1] ?? 0;
    return entry && entry.beganMs + (1000 * frame) / entry.take.fps + delayMs;
  }

  /** What the camera never saved. */
  get gaps(): Gap[] {
    return this.takes.flatMap(({ take, saved }) =>
      saved.flatMap(([first], run) => {
        const start = saved[run - 1]?.[1] ?? 0;
        return start < first ? [this.gap(take.id, start, first, "unsaved")] : [];
      }),
    );
  }

  gap(take: number, start: number, end: number, cause: Gap["cause"]): Gap {
    const timeOf = (frame: number) => this.timeOf({ take, frame });
    return { startS: timeOf(start), endS: timeOf(end), cause };
  }

  timeOf({ take, frame }: Place): number {
    const entry = this.takes.find((it) => it.take.id === take);
    return entry ? entry.startS + frame / entry.take.fps : 0;
  }

  /** The frame of a moment. It may be one that was never saved. */
  placeAt(timeS: number): Place | undefined {
    const atS = Math.min(Math.max(timeS, 0), this.durationS) + ROUNDING_S;
    const entry = this.takes.findLast(({ startS }) => startS <= atS);
    return (
      entry && { take: entry.take.id, frame: Math.floor((atS - entry.startS) * entry.take.fps) }
    );
  }

  /** The frame that is so far into a take. For a take that has been deleted, it is the start of the next. */
  placeIn(take: number, timeS: number): Place | undefined {
    const entry = this.takes.find((it) => it.take.id === take);
    if (!entry)
      return this.placeAt(this.takes.find((it) => it.take.id > take)?.startS ?? this.durationS);
    const atS = Math.min(Math.max(timeS, 0), entry.endS - entry.startS) + ROUNDING_S;
    return { take, frame: Math.floor(atS * entry.take.fps) };
  }

  /** The saved frame that follows one, or that comes before it. */
  beside({ take, frame }: Place, way: 1 | -1): Place | undefined {
    const runs = this.takes.flatMap((it) =>
      it.saved.map(([first, end]) => ({ take: it.take.id, first, end })),
    );
    const indexOf = (frame: number) =>
      runs.findIndex((it) => it.take === take && it.first <= frame && frame < it.end);
    if (indexOf(frame + way) >= 0) return { take, frame: frame + way };
    const run = runs[indexOf(frame) + way];
    return run && { take: run.take, frame: way > 0 ? run.first : run.end - 1 };
  }
}
