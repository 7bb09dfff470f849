/** One frame that stands, and gains each tile that arrives or comes into view. */

import type { Decoder } from "../decode/decoder";
import { type Image, release } from "../decode/image";
import type { Decoded, Pipeline } from "../decode/pipeline";
import type { Wanted } from "../decode/wanted";
import { BASE, LEVELS, type Level, trackOf, type Unit } from "../media";

/** A decoder that has given nothing for this long may be keeping its frame back until it is fed more. */
const KEPT_BACK_MS = 150;
/** A chain is begun once it has come this many frames near. */
const REACH = 32;
/** Stands for the base where a tile's number is expected. */
const WHOLE = -1;

interface Part {
  readonly tile: number;
  readonly level: Level;
  readonly track: number;
  readonly chain: readonly Unit[];
}

const copyOf = (image: Image): Image =>
  "planes" in image ? { ...image, buffer: image.buffer.slice(0) } : image.clone();

/** It uses the pipeline's own decoders, which are thus ready for the frames that follow. */
export class Still {
  private readonly images = new Map<number, { level: Level; image: Image }>();
  private readonly decoding = new Map<number, { decoder: Decoder; part: Part }>();
  private readonly spoiled = new Set<number>();
  /** The tracks without which it would be softer than the picture that it replaces. */
  private owed: number[] | undefined;
  private hasNews = false;
  private isClosed = false;

  /** `isShown` says that the canvas has this frame already. */
  constructor(
    private readonly frame: number,
    private readonly pipeline: Pick<Pipeline, "units" | "pool">,
    private readonly isShown: boolean,
    private readonly onNews: () => void,
  ) {
    if (!isShown) this.owed = [];
  }

  /** Begins to decode whatever would make the view sharper, and lets go of the tiles far from it. */
  update({ inView, near, far }: Wanted): void {
    const { pool } = this.pipeline;
    for (const tile of far) this.drop(tile);
    const tiles = [...inView, ...near].flatMap((tile) =>
      LEVELS.flatMap((level) => this.part(tile, level)).slice(-1),
    );
    const lacking = tiles.filter((part) => this.lacks(part));
    const begun = this.isShown ? [] : [...inView].flatMap((tile) => this.begunChain(tile));
    const needed = [...new Set([...lacking, ...tiles, ...begun])];
    const decoders = pool.assign(needed.map((it) => it.track));
    for (const { track, chain } of begun)
      decoders.get(track)?.stepAlong(chain, chain.length, () => {});
    for (const part of this.part(WHOLE, 0)) if (this.lacks(part)) this.decode(part, pool.base);
    for (const part of lacking) this.decode(part, decoders.get(part.track));
    this.owed ??= [...this.decoding.keys()];
    for (const { decoder, part } of this.decoding.values()) {
      if (decoder.silentMs > KEPT_BACK_MS) void decoder.decode(part.chain).then(release);
    }
  }

  /** A copy of the picture, if it has changed since the last. */
  takeNews(): Decoded | undefined {
    const base = this.images.get(WHOLE);
    if (!base || !this.hasNews || this.owed?.some((it) => this.decoding.has(it))) return undefined;
    this.hasNews = false;
    const tiles = [...this.images]
      .filter(([tile]) => tile !== WHOLE)
      .map(([tile, { level, image }]) => [tile, { level, image: copyOf(image) }] as const);
    return { frame: this.frame, base: copyOf(base.image), tiles: new Map(tiles) };
  }

  close(): void {
    this.isClosed = true;
    for (const tile of this.images.keys()) this.drop(tile);
  }

  private part(tile: number, level: Level): Part[] {
    const track = tile === WHOLE ? BASE : trackOf(tile, level);
    const chain = !this.spoiled.has(track) && this.pipeline.units.chain(track, this.frame);
    return chain ? [{ tile, level, track, chain }] : [];
  }

  /** What has come of a tile's chain at the top level, unless all has. It is decoded while the rest comes. */
  private begunChain(tile: number): Pick<Part, "track" | "chain">[] {
    const [{ units }, track] = [this.pipeline, trackOf(tile, 2)];
    const chain = units.get(track, this.frame) ? [] : units.ancestors(track, this.frame, REACH);
    return chain.length > 0 ? [{ track, chain }] : [];
  }

  private lacks({ tile, level }: Part): boolean {
    return level > (this.images.get(tile)?.level ?? -1);
  }

  private drop(tile: number): void {
    release(this.images.get(tile)?.image);
    this.images.delete(tile);
  }

  private decode(part: Part, decoder: Decoder | undefined): void {
    if (!decoder || this.decoding.has(part.track)) return;
    this.decoding.set(part.track, { decoder, part });
    void decoder.decode(part.chain).then((image) => {
      this.decoding.delete(part.track);
      if (decoder.isBroken) this.spoiled.add(part.track);
      if (image && !this.isClosed && this.lacks(part)) {
        this.drop(part.tile);
        this.images.set(part.tile, { level: part.level, image });
        this.hasNews = true;
      } else {
        release(image);
      }
      this.onNews();
    });
  }
}
