/**
 * Decodes whole pictures: the base and the tiles in sight, all of one frame.
 *
 * A picture is begun as soon as the one before it has left, and takes in each tile that arrives or comes
 * into view. So it is mostly ready when it is due. It then leaves without waiting for any new tile, since
 * one can still join it until the page has drawn it. Meanwhile other decoders catch up with the tracks
 * that it will need next, as their chains arrive.
 */

import { BASE, LEVELS, type Level, type Picture, type Take, trackOf, type Unit } from "../media";
import type { Decoder } from "./decoder";
import { type Image, release } from "./image";
import { afterLoad, type Device } from "./limits";
import { LoadMeter } from "./load";
import { isRepeat, OriginalDecoder } from "./original";
import { Pool } from "./pool";
import { type Choice, chooseTracks, type Entry, entriesOf, type Situation } from "./tracks";
import { UnitBuffer } from "./units";
import type { Wanted } from "./wanted";

/** How long after it is due a picture waits for a tile that is showing, which would else flicker. */
const TILE_TIMEOUT_MS = 150;
/** How many chains are decoded at once. More would take the cores from the tiles that are showing. */
const maxEntering = () => Math.ceil(navigator.hardwareConcurrency / 2);
/**
 * How many pictures are decoded at once. The least serves a decoder that gives each frame only when
 * it has been fed the next. Some keep back more.
 */
const DEPTH = { least: 2, most: 6 };
/** The base's decoder is fed one more picture when it has given nothing for this long. */
const KEPT_BACK_MS = 150;
/** A decoder that has been fed all that it may be, and gives nothing for this long, has failed. */
const SILENCE_MS = 1000;
/** The most pictures on their way to the canvas. A page that is busy gets no more. */
const MAX_UNDRAWN = 2;

/** A picture that is ready to draw. Every image in it is of the same source frame. */
export interface Decoded {
  readonly frame: number;
  readonly base: Image;
  /** Whether `base` is the camera's own picture, which needs no tiles. */
  readonly isOriginal?: boolean;
  readonly tiles: ReadonlyMap<number, { readonly level: Level; readonly image: Image }>;
}

/** A frame, and when it came due. */
type Due = Pick<Picture, "frame" | "dueMs">;

/** A decoded picture of the live call. */
export type LivePicture = Decoded & Due;

/** A tile for a picture that has been delivered, in place of what that has there. */
export interface LateTile {
  readonly frame: number;
  readonly tile: number;
  readonly level: Level;
  readonly image: Image;
}

/** All of a picture's images. */
export const imagesOf = ({ base, tiles }: Decoded) => [
  base,
  ...[...tiles.values()].map((it) => it.image),
];

/** The picture with a late tile in it. The image that this replaces is released. */
export function withTile(picture: LivePicture, late: LateTile): LivePicture {
  if (picture.isOriginal) {
    release(late.image);
    return picture;
  }
  release(picture.tiles.get(late.tile)?.image);
  return { ...picture, tiles: new Map(picture.tiles).set(late.tile, late) };
}

/** A picture that is being decoded. */
interface Job {
  readonly frame: number;
  readonly beganMs: number;
  /** Absent until it is due. */
  dueMs?: number;
  /** Null if it could not be decoded. */
  base?: Image | null;
  /** The camera's own picture, if that has arrived. One that only repeats the last is not drawn again. */
  original?: Image | "awaited" | "repeat" | "failed";
  readonly tiles: Map<number, { level: Level; image: Image }>;
  /** The tracks that have been given to decoders, and those of them that have not come back. */
  readonly begun: Set<number>;
  readonly awaited: Set<Choice>;
  /** Whether it has stopped waiting for those. */
  isOverdue?: boolean;
}

/** Takes the newest picture whenever it has room, so a slow device skips frames. */
export class Pipeline {
  readonly units: UnitBuffer;
  readonly pool: Pool;
  readonly original: OriginalDecoder;
  private meter: LoadMeter;
  /** The newest picture that is due, and the newest frame that has been begun. */
  private due: Due | undefined;
  private begunFrame = -1;
  private wanted: Wanted = { inView: [], near: [], far: [] };
  private jobs: Job[] = [];
  /** The last picture that has left, until the page has taken it. */
  private delivered: Job | undefined;
  private depth = DEPTH.least;
  private undrawn = 0;
  /** The tiles of the last picture, and those that have been decoded since. */
  private showing = new Set<number>();
  /** The decoders that are catching up with their tracks, the most needed first. */
  private entries = new Map<Decoder, Entry>();
  /** How many frames the base's decoder kept back when it last gave one. */
  private keptBack = 0;
  /** The keyframes of chains that would not decode. */
  private readonly spoiled = new WeakSet<Unit>();

  constructor(
    readonly take: Take,
    codec: string,
    private readonly device: Device,
    private readonly look: () => Wanted,
    private readonly deliver: (decoded: LivePicture) => void,
    private readonly deliverLate: (late: LateTile) => void,
  ) {
    this.units = new UnitBuffer(take.maxChainFrames);
    this.pool = new Pool(codec, device);
    this.original = new OriginalDecoder(take, device);
    this.meter = new LoadMeter(1000 / take.fps, performance.now());
  }

  /** Takes in a picture that is due. Its units are in the buffer. */
  offer(due: Due): void {
    this.due = due;
    this.wanted = this.look();
    const sample = this.meter.sample(performance.now());
    if (sample) this.device.speed = afterLoad(this.device.speed, sample);
    this.watchForSilence();
    const early = this.jobs.find((job) => job.dueMs === undefined);
    if (early?.frame === due.frame) {
      this.fill(early);
      this.setDue(early, due);
    } else if (early) {
      this.drop(early);
    }
    this.advance();
  }

  /** Notes that units have come which the next picture may need. */
  reconsider(): void {
    const newest = this.jobs.at(-1) ?? this.delivered;
    if (newest) this.fill(newest);
    this.advance();
  }

  /** Notes that the view has changed in a way that cannot wait for the next picture. */
  lookAgain(): void {
    this.wanted = this.look();
    this.reconsider();
  }

  /** Notes that the page is done with a picture. */
  onTaken(): void {
    if (--this.undrawn === 0) this.delivered = undefined;
    this.advance();
  }

  /** Drops the pictures under way and closes the decoders, until the next offer. */
  rest(): void {
    this.abandon();
    this.entries.clear();
    this.showing.clear();
    this.pool.close();
    this.original.close();
    this.meter = new LoadMeter(1000 / this.take.fps, performance.now());
  }

  /** Drops the pictures under way, and begins none until the next offer. */
  protected abandon(): void {
    this.begunFrame = Math.min(
      this.begunFrame,
      (this.jobs[0]?.frame ?? Number.POSITIVE_INFINITY) - 1,
    );
    for (const job of this.jobs) this.drop(job);
    this.due = this.delivered = undefined;
  }

  private drop(job: Job): void {
    this.jobs = this.jobs.filter((other) => other !== job);
    release(job.base ?? undefined);
    if (typeof job.original === "object") release(job.original);
    for (const { image } of job.tiles.values()) release(image);
  }

  /** Feeds a silent decoder of the base further ahead, and in the end gives any silent one up. */
  private watchForSilence(): void {
    const { base } = this.pool;
    const isFull = (decoder: Decoder) => decoder.pending >= this.depth;
    if (isFull(base) && this.depth < DEPTH.most && base.silentMs > KEPT_BACK_MS) this.depth++;
    for (const decoder of this.pool.all) {
      if (isFull(decoder) && decoder.silentMs > SILENCE_MS) decoder.fail(new Error("it is silent"));
    }
  }

  /** Delivers the pictures that are done, in order, and begins what there is room for. */
  private advance(): void {
    for (let job = this.jobs[0]; job?.dueMs !== undefined && this.isDone(job); job = this.jobs[0]) {
      const { frame, dueMs, base, tiles, original } = job;
      if (original) this.original.onDone(original !== "awaited");
      if (typeof original === "object") {
        job.original = undefined;
        this.drop(job);
        this.undrawn++;
        this.showing.clear();
        this.deliver({ frame, dueMs, base: original, isOriginal: true, tiles: new Map() });
      } else if (base && original !== "repeat") {
        this.delivered = this.jobs.shift();
        this.undrawn++;
        if (this.isSoft(job)) this.meter.onSoft();
        this.showing = new Set(tiles.keys());
        this.deliver({ frame, dueMs, base, tiles });
      } else {
        this.drop(job);
      }
    }
    const { due } = this;
    if (due && this.jobs.length < this.depth && this.undrawn < MAX_UNDRAWN) {
      if (due.frame > this.begunFrame) this.begin(due.frame, due);
      else if (due.frame === this.begunFrame && this.jobs.length === 0) this.begin(due.frame + 1);
    }
    const unfinished = this.jobs.filter((job) => job.base === undefined || job.awaited.size > 0);
    this.meter.onHeld(performance.now(), unfinished.length);
    this.catchUp();
  }

  /** Whether a picture lacks a track in view which has arrived, but whose decoder is still catching up. */
  private isSoft({ frame, begun }: Job): boolean {
    return [...this.entries.values()].some(({ tile, track }) => {
      const asGood = LEVELS.map((level) => trackOf(tile, level)).filter((it) => it >= track);
      const isLacking = this.wanted.inView.includes(tile) && !asGood.some((it) => begun.has(it));
      return isLacking && this.units.chain(track, frame);
    });
  }

  private isDone({ base, original, tiles, awaited, isOverdue }: Job): boolean {
    if (!base) return base === null;
    if (original === "awaited" && !isOverdue) return false;
    const wouldFlicker = ({ tile }: Choice) => this.showing.has(tile) && !tiles.has(tile);
    return isOverdue || ![...awaited].some(wouldFlicker);
  }

  private begin(frame: number, due?: Due): void {
    const chain = this.units.chain(BASE, frame);
    if (!chain) return;
    const [tiles, begun, awaited] = [new Map(), new Set<number>(), new Set<Choice>()];
    const job: Job = { frame, beganMs: performance.now(), tiles, begun, awaited };
    this.begunFrame = frame;
    this.jobs.push(job);
    const { base } = this.pool;
    void base.decode(chain).then((image) => this.onBase(job, base, image));
    this.fill(job);
    if (due) this.setDue(job, due);
  }

  private setDue(job: Job, { dueMs }: Due): void {
    job.dueMs = dueMs;
    this.startWaiting(job);
  }

  /** A picture's patience with its tiles runs from when it is due and has its base. */
  private startWaiting(job: Job): void {
    const leavesNow = job === this.jobs[0] && job.awaited.size === 0 && job.original !== "awaited";
    if (job.dueMs === undefined || !job.base || leavesNow) return;
    setTimeout(() => {
      job.isOverdue = true;
      this.advance();
    }, TILE_TIMEOUT_MS);
  }

  /** Begins each track that a picture should have by now, and that the undrawn one before it should. */
  private fill(job: Job): void {
    if (this.jobs.includes(job)) this.beginOriginal(job);
    if (job.original && job.original !== "failed") return;
    const situation: Situation = {
      frame: job.frame,
      units: this.units,
      wanted: this.wanted,
      showing: this.showing,
      lacking: (chain) => this.pool.lacking(chain),
      isSpoiled: ([keyframe]) => keyframe !== undefined && this.spoiled.has(keyframe),
    };
    const chosen = chooseTracks(situation);
    const entries = entriesOf(situation, chosen);
    const decoders = this.pool.assign([...chosen, ...entries].map((it) => it.track));
    const { delivered } = this;
    if (delivered) {
      const choices = chooseTracks({ ...situation, frame: delivered.frame });
      for (const choice of choices) this.beginTile(delivered, choice, decoders.get(choice.track));
    }
    for (const choice of chosen) this.beginTile(job, choice, decoders.get(choice.track));
    this.entries.clear();
    for (const entry of entries) {
      const decoder = decoders.get(entry.track);
      // Catching up gives no image, so it stops short of a frame that can still be shown.
      const ancestors = entry.ancestors.filter((unit) => unit.frame < (delivered ?? job).frame);
      if (decoder && ancestors.length > 0) this.entries.set(decoder, { ...entry, ancestors });
    }
  }

  private beginOriginal(job: Job): void {
    const unit = job.original ? undefined : this.original.unitOf(job.frame);
    if (!unit) return;
    job.original = "awaited";
    this.entries.clear();
    this.startWaiting(job);
    void this.original.decode(job.frame).then((image) => {
      if (this.jobs.includes(job)) job.original = image ?? (isRepeat(unit) ? "repeat" : "failed");
      else release(image);
      this.advance();
    });
  }

  /**
   * Feeds the decoders that are behind, in turns, so that the most needed is not as slow as the last.
   * Those that are not urgent get only a core that is free, and a unit at a time, so that they can be
   * interrupted. So do all on a device with one core for decoding.
   */
  private catchUp(): void {
    const isAtWork = (it: Decoder) => it.pending > this.keptBack && it.silentMs < TILE_TIMEOUT_MS;
    const cores = maxEntering();
    for (const [decoder, { ancestors, isUrgent }] of this.entries) {
      const isHurried = isUrgent && cores > 1;
      const rivals = isHurried ? [...this.entries.keys()] : this.pool.all;
      if (rivals.filter(isAtWork).length >= cores) return;
      if (isAtWork(decoder) || decoder.pending >= this.depth) continue;
      decoder.stepAlong(ancestors, isHurried ? ancestors.length : 1, () => {
        if (decoder.lacking(ancestors) === 0) this.reconsider();
        this.onStep(decoder, ancestors);
      });
    }
  }

  private onStep(decoder: Decoder, [keyframe]: readonly Unit[]): void {
    if (decoder.isBroken && keyframe) this.spoiled.add(keyframe);
    this.advance();
  }

  /** A tile that is slow or broken is left out, so that a lower level or the base shows there. */
  private beginTile(job: Job, choice: Choice, decoder: Decoder | undefined): void {
    const { tile, level, track, chain } = choice;
    const isBetter = () => level > (job.tiles.get(tile)?.level ?? -1);
    if (!decoder || decoder.pending >= this.depth || job.begun.has(track) || !isBetter()) return;
    if (job === this.delivered && decoder.hasReached(track, job.frame)) return;
    job.begun.add(track);
    job.awaited.add(choice);
    void decoder.decode(chain).then((image) => {
      if (image) this.showing.add(tile);
      if (image && isBetter() && job === this.delivered) {
        job.tiles.set(tile, { level, image });
        this.deliverLate({ frame: job.frame, tile, level, image });
      } else if (image && isBetter() && this.jobs.includes(job)) {
        release(job.tiles.get(tile)?.image);
        job.tiles.set(tile, { level, image });
      } else {
        release(image);
      }
      job.awaited.delete(choice);
      this.onStep(decoder, chain);
    });
  }

  private onBase(job: Job, decoder: Decoder, image: Image | undefined): void {
    if (!this.jobs.includes(job)) {
      release(image);
      return;
    }
    job.base = image ?? null;
    if (image) this.meter.onBase(performance.now() - job.beganMs, decoder.pending);
    this.keptBack = decoder.pending;
    if (decoder.pending === 0) this.depth = DEPTH.least;
    this.startWaiting(job);
    this.advance();
  }
}
