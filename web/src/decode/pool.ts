/** Decodes whole pictures: the base and the tiles in sight, all of one frame. */

import { BASE, type Level, type Picture, type Take, trackOf } from "../media";
import type { Budget } from "./budget";
import { Decoder } from "./decoder";
import { type Image, release } from "./image";
import type { Shelf } from "./shelf";

/** How long a picture waits for a tile that it has been showing, which would else flicker. */
const PATIENCE_MS = 200;
/** So many decoders stay on tiles just out of sight, in case the head turns back. */
const SPARE_DECODERS = 4;

/** A picture that is ready to draw. Every image in it is of the same source frame. */
export interface Decoded {
  readonly frame: number;
  readonly base: Image;
  readonly tiles: ReadonlyMap<number, { readonly level: Level; readonly image: Image }>;
}

/** All of a picture's images. */
export const imagesOf = ({ base, tiles }: Decoded) => [
  base,
  ...[...tiles.values()].map((it) => it.image),
];

const sleep = (spanMs: number) => new Promise((resolve) => setTimeout(resolve, spanMs));

/** One take's decoders: one for the base, and one for each tile that was lately in sight. */
export class Pool {
  private readonly config: VideoDecoderConfig;
  private readonly base: Decoder;
  /** By tile, the longest unused first. */
  private readonly decoders = new Map<number, Decoder>();
  /** The tracks that the last picture asked for. */
  private asked = new Set<number>();
  /** The most that any picture has asked for. */
  private mostAsked = 0;
  /** For each track, the keyframe of the last chain that would not decode. */
  private readonly spoiled = new Map<number, number>();

  constructor(
    private readonly take: Take,
    codec: string,
    private readonly shelf: Shelf,
    private readonly budget: Budget,
  ) {
    this.config = { codec, optimizeForLatency: true };
    this.base = this.open();
  }

  /**
   * Decodes a picture's base, and those of its tiles that are `wanted`, as far down that list as
   * the budget goes. A tile that is slow or broken is left out, so that the base shows there.
   * One picture at a time.
   */
  async decode(picture: Picture, wanted: Iterable<number>): Promise<Decoded | undefined> {
    const [{ frame }, began, spanMs] = [picture, performance.now(), 1000 / this.take.fps];
    const base = this.run(this.base, BASE, frame);
    const chosen = this.choose(picture, wanted);
    const tiles = new Map<number, { level: Level; image: Image }>();
    const [patience, haste] = [sleep(PATIENCE_MS), sleep(spanMs)];
    let late = false;
    const waits = chosen.map(({ tile, level, track, decoder }) => {
      const done = this.run(decoder, track, frame);
      const kept = done.then((image) =>
        image && !late ? tiles.set(tile, { level, image }) : release(image),
      );
      // A tile's first chain is long, and the rest of the picture should not stutter for it.
      return Promise.race([kept, this.asked.has(track) ? patience : haste]);
    });
    this.asked = new Set(chosen.map(({ track }) => track));
    const [image] = await Promise.all([base, ...waits]);
    late = true;
    this.budget.note(chosen.length, (performance.now() - began) / spanMs);
    if (image) return { frame, base: image, tiles };
    for (const tile of tiles.values()) release(tile.image);
    return undefined;
  }

  close(): void {
    for (const decoder of [this.base, ...this.decoders.values()]) decoder.close();
  }

  private choose(picture: Picture, wanted: Iterable<number>) {
    const chosen = [...wanted]
      .flatMap((tile) => {
        const level = picture.levels[tile] ?? null;
        return level === null ? [] : [{ tile, level, track: trackOf(tile, level) }];
      })
      .slice(0, this.budget.decoders);
    const idle = [...this.decoders.keys()].filter((old) => chosen.every((c) => c.tile !== old));
    this.mostAsked = Math.max(this.mostAsked, chosen.length);
    const limit = Math.min(this.budget.decoders, this.mostAsked + SPARE_DECODERS);
    const over = idle.length + chosen.length - limit;
    const spare = idle.slice(0, Math.max(over, 0)).map((tile) => this.remove(tile));
    const assigned = chosen.map((choice) => {
      const decoder = this.remove(choice.tile) ?? spare.pop() ?? this.open();
      this.decoders.set(choice.tile, decoder);
      return { ...choice, decoder };
    });
    for (const decoder of spare) decoder?.close();
    return assigned;
  }

  private remove(tile: number): Decoder | undefined {
    const decoder = this.decoders.get(tile);
    this.decoders.delete(tile);
    return decoder;
  }

  private open(): Decoder {
    return new Decoder(this.config, (error) => {
      const exhausted = error instanceof DOMException && error.name === "QuotaExceededError";
      if (exhausted) this.budget.refused(this.decoders.size);
      else void this.preferSoftware();
    });
  }

  /** Units have good checksums, so a decoder that fails or stalls is likely to be at fault itself. */
  private async preferSoftware(): Promise<void> {
    const config = { ...this.config, hardwareAcceleration: "prefer-software" } as const;
    if ((await VideoDecoder.isConfigSupported(config)).supported)
      Object.assign(this.config, config);
  }

  private async run(decoder: Decoder, track: number, frame: number) {
    const chain = this.shelf.chain(track, frame);
    const keyframe = chain?.[0]?.frame;
    if (!chain || keyframe === undefined || decoder.busy) return undefined;
    // The base is always tried again: without it there is no picture.
    if (track !== BASE && this.spoiled.get(track) === keyframe) return undefined;
    const image = await decoder.decode(chain);
    if (!image) this.spoiled.set(track, keyframe);
    return image;
  }
}
