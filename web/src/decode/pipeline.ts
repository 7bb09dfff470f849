/** Decodes whole pictures: the base and the tiles in sight, all of one frame. */

import { BASE, LEVELS, type Level, type Picture, type Take, trackOf, type Unit } from "../media";
import type { Decoder } from "./decoder";
import { type Image, pixelsOf, release } from "./image";
import { afterLoad, type Device, imagesThatFit } from "./limits";
import { LoadMeter } from "./load";
import { Pool } from "./pool";
import { UnitBuffer } from "./units";
import type { Wanted } from "./wanted";

/** How long after its base a picture waits for a tile that is showing, which would else flicker. */
const TILE_TIMEOUT_MS = 150;
/** A tile's first chain is long, and a picture waits for it only this share of a frame interval. */
const ENTRY_TIMEOUT_FRAMES = 0.5;
/**
 * How many tiles' chains are decoded at once. More would take the cores from the tiles that are showing,
 * and make the most needed chain as slow as the last.
 */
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
  readonly tiles: ReadonlyMap<number, { readonly level: Level; readonly image: Image }>;
}

/** A decoded picture of the live call, and when it was due. */
export type LivePicture = Decoded & Pick<Picture, "dueMs">;

/** All of a picture's images. */
export const imagesOf = ({ base, tiles }: Decoded) => [
  base,
  ...[...tiles.values()].map((it) => it.image),
];

/** A picture that is being decoded. */
interface Job {
  readonly frame: number;
  readonly dueMs: number;
  readonly beganMs: number;
  /** Null if it could not be decoded. */
  base?: Image | null;
  readonly tiles: Map<number, { level: Level; image: Image }>;
  /** The tiles that it still waits for. */
  readonly awaited: Set<number>;
  /** Whether it has stopped waiting for tiles that are being entered. */
  isHurried: boolean;
}

/** Takes the newest picture whenever it has room, so a slow device skips frames. */
export class Pipeline {
  readonly units: UnitBuffer;
  readonly pool: Pool;
  private meter: LoadMeter;
  private waiting: Picture | undefined;
  /** The levels of the last two pictures that were offered, the newer first. */
  private offered: Picture["levels"][] = [];
  private jobs: Job[] = [];
  private depth = DEPTH.least;
  private undrawn = 0;
  /** The tiles of the newest picture whose decoders have finished a chain of theirs. */
  private readonly entered = new Set<number>();
  /** The decoders that are at work on their first chain of a track. */
  private readonly entering = new Set<Decoder>();
  /** Begins each tile of the newest picture that waits for one of those to finish. */
  private deferred: (() => void)[] = [];
  /** For each track, the size of its last image. */
  private readonly pixels = new Map<number, number>();
  /** For each track, the keyframe of the last chain that would not decode. */
  private readonly spoiled = new Map<number, Unit>();

  constructor(
    readonly take: Take,
    codec: string,
    private readonly device: Device,
    private readonly wanted: () => Wanted,
    private readonly deliver: (decoded: LivePicture) => void,
  ) {
    this.units = new UnitBuffer(take.maxChainFrames);
    this.pool = new Pool(codec, device);
    this.meter = new LoadMeter(1000 / take.fps, performance.now(), 0);
  }

  /** Takes in a picture that is due. Its units are in the buffer. */
  offer(picture: Picture): void {
    this.waiting = picture;
    this.offered = [picture.levels, ...this.offered.slice(0, 1)];
    const sample = this.meter.sample(performance.now(), this.pool.pixels);
    if (sample) this.device.pixels = afterLoad(this.device.pixels, sample);
    this.watchForSilence();
    this.advance();
  }

  /** Notes that the page is done with a picture. */
  onTaken(): void {
    this.undrawn--;
    this.advance();
  }

  /** Drops the pictures under way and closes the decoders, until the next offer. */
  rest(): void {
    for (const { base, tiles } of this.jobs.splice(0)) {
      release(base ?? undefined);
      for (const { image } of tiles.values()) release(image);
    }
    this.waiting = undefined;
    this.deferred = [];
    this.entered.clear();
    this.pool.close();
    this.meter = new LoadMeter(1000 / this.take.fps, performance.now(), this.pool.pixels);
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

  /** Delivers the pictures that are done, in order, and begins the next if there is room. */
  private advance(): void {
    for (let job = this.jobs[0]; job && this.isDone(job); job = this.jobs[0]) {
      const { frame, dueMs, base, tiles } = job;
      this.jobs.shift();
      if (base) {
        this.undrawn++;
        this.deliver({ frame, dueMs, base, tiles });
      } else {
        for (const { image } of tiles.values()) release(image);
      }
    }
    this.meter.onHeld(performance.now(), this.jobs.length);
    if (this.waiting && this.jobs.length < this.depth && this.undrawn < MAX_UNDRAWN) {
      this.begin(this.waiting);
      this.waiting = undefined;
      this.meter.onHeld(performance.now(), this.jobs.length);
    }
  }

  private isDone({ base, awaited, isHurried }: Job): boolean {
    if (!base) return base === null;
    return [...awaited].every((tile) => isHurried && !this.entered.has(tile));
  }

  private begin({ frame, dueMs, levels }: Picture): void {
    const chain = this.units.chain(BASE, frame);
    if (!chain) return;
    const job: Job = {
      frame,
      dueMs,
      beganMs: performance.now(),
      tiles: new Map(),
      awaited: new Set(),
      isHurried: false,
    };
    this.jobs.push(job);
    const { base } = this.pool;
    void base.decode(chain).then((image) => this.onBase(job, base, image));
    const wanted = this.wanted();
    const assigned = this.pool.assign(this.choose(wanted, levels));
    for (const tile of this.entered) if (!assigned.has(tile)) this.entered.delete(tile);
    this.deferred = [];
    for (const [tile, decoder] of assigned) {
      const [best, isNear] = [levels[tile] ?? 0, wanted.near.includes(tile)];
      // While chains are being decoded, what is out of view leaves the cores to them.
      const mayGoOn = wanted.inView.includes(tile) || (!isNear && this.entered.has(tile));
      const attempt = () => {
        let level: Level | undefined = best;
        if (this.isBusy) level = mayGoOn ? this.cheapLevel(frame, tile, best, decoder) : undefined;
        if (level !== undefined) this.beginTile(job, tile, level, decoder);
        else if (!isNear) this.deferred.push(attempt);
      };
      attempt();
    }
  }

  /** Whether as many chains are being decoded as may be. */
  private get isBusy(): boolean {
    return [...this.entering].filter((it) => it.silentMs < TILE_TIMEOUT_MS).length >= maxEntering();
  }

  /**
   * The level of a tile that may not begin a long chain now, given the `best` that has arrived. It stays
   * at its level, takes the low one in place of a higher, or if it is not showing, waits.
   */
  private cheapLevel(
    frame: number,
    tile: number,
    best: Level,
    decoder: Decoder,
  ): Level | undefined {
    const cheap = LEVELS.findLast((level) => {
      const track = trackOf(tile, level);
      const isCheap = (level === 0 && best > 0) || track === decoder.track;
      return level <= best && isCheap && this.units.chain(track, frame);
    });
    return cheap ?? (this.entered.has(tile) ? best : undefined);
  }

  /** The tiles to decode, the most needed first. */
  private choose({ inView, slivers, near }: Wanted, levels: Picture["levels"]): number[] {
    // Beside the view a relay sends only reference frames, which are decoded if a chain needs them.
    const flowing = [...slivers, ...near].filter(
      (tile) => this.offered[1]?.[tile] === levels[tile],
    );
    const tiles = [...inView, ...flowing].filter((tile) => levels[tile] != null);
    if (tiles.some((tile) => levels[tile] !== 0)) return tiles;
    const tracks = [BASE, ...tiles.map((tile) => trackOf(tile, 0))];
    const pixels = tracks.map((track) => this.pixels.get(track) ?? 0);
    return tiles.slice(
      0,
      Math.max(imagesThatFit(this.device.pixels, this.take.fps, pixels) - 1, 0),
    );
  }

  /** A tile that is slow or broken is left out, so that the base shows there. */
  private beginTile(job: Job, tile: number, level: Level, decoder: Decoder): void {
    const track = trackOf(tile, level);
    const chain = this.units.chain(track, job.frame);
    const keyframe = chain?.[0];
    if (!keyframe || this.spoiled.get(track) === keyframe) return;
    if (decoder.pending >= this.depth) return;
    job.awaited.add(tile);
    // A spare decoder that is still on this track may be a whole chain behind.
    const isSpare = !this.entered.has(tile) && !this.entering.has(decoder);
    const isEntry = isSpare || track !== decoder.track;
    if (isEntry) this.entering.add(decoder);
    void decoder.decode(chain).then((image) => {
      if (isEntry) this.entering.delete(decoder);
      if (image) this.pixels.set(track, pixelsOf(image));
      if (image) this.entered.add(tile);
      else if (decoder.isBroken) this.spoiled.set(track, keyframe);
      if (image && this.jobs.includes(job)) job.tiles.set(tile, { level, image });
      else release(image);
      job.awaited.delete(tile);
      if (isEntry) for (const attempt of this.deferred.splice(0)) attempt();
      this.advance();
    });
  }

  private onBase(job: Job, decoder: Decoder, image: Image | undefined): void {
    if (!this.jobs.includes(job)) {
      release(image);
      return;
    }
    job.base = image ?? null;
    if (image) this.pixels.set(BASE, pixelsOf(image));
    if (image) this.meter.onBase(performance.now() - job.beganMs, decoder.pending);
    if (decoder.pending === 0) this.depth = DEPTH.least;
    this.advance();
    if (!this.jobs.includes(job)) return;
    const hurry = () => {
      job.isHurried = true;
      this.advance();
    };
    const giveUp = () => {
      job.awaited.clear();
      this.advance();
    };
    setTimeout(hurry, (1000 / this.take.fps) * ENTRY_TIMEOUT_FRAMES);
    setTimeout(giveUp, TILE_TIMEOUT_MS);
  }
}
