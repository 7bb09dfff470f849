/** Shares the device's video decoders between the base and the tiles. */

import { Decoder } from "./decoder";
import { afterRefusal, type Device, withWorking } from "./limits";

/** How many decoders stay on tiles just out of sight, in case the head turns back. */
const SPARE_DECODERS = 4;

/** One take's decoders: one for the base, and one for each tile that was lately in sight. */
export class Pool {
  /** How many pixels have been decoded. */
  pixels = 0;
  private forBase: Decoder | undefined;
  /** By tile, the least needed first. */
  private readonly forTiles = new Map<number, Decoder>();
  /** The most tiles that any picture has had. */
  private mostTiles = 0;
  /** Whether software decoders can be had, and whether new decoders are to be such. */
  private software: "absent" | "available" | "preferred" = "absent";
  private readonly ready: Promise<void>;

  constructor(
    private readonly codec: string,
    private readonly device: Device,
  ) {
    this.ready = VideoDecoder.isConfigSupported(this.config(true)).then(
      ({ supported }) => {
        if (supported) this.software = "available";
      },
      () => {},
    );
  }

  /** The base's decoder. Without it there is no picture, so it takes a tile's if it has none. */
  get base(): Decoder {
    if (!this.forBase) {
      const [tile] = [...this.forTiles].find(([, decoder]) => decoder.isWorking) ?? [];
      this.forBase = (tile === undefined ? undefined : this.take(tile)) ?? this.open();
    }
    return this.forBase;
  }

  /**
   * Finds decoders for the tiles of one picture, as far down the list as the device's limit goes.
   * Tiles that are not on it give theirs up first.
   */
  assign(wanted: readonly number[]): Map<number, Decoder> {
    const { device, forTiles } = this;
    const working = this.all.filter((decoder) => decoder.isWorking).length;
    device.decoders = withWorking(device.decoders, working, performance.now());
    const room = device.decoders.most - 1;
    const tiles = wanted.slice(0, room);
    this.mostTiles = Math.max(this.mostTiles, tiles.length);
    const idle = [...forTiles.keys()].filter((tile) => !tiles.includes(tile));
    const over = idle.length + tiles.length - Math.min(room, this.mostTiles + SPARE_DECODERS);
    const spare = idle.slice(0, Math.max(over, 0)).map((tile) => this.take(tile));
    const assigned = new Map<number, Decoder>();
    for (const tile of tiles) assigned.set(tile, this.take(tile) ?? spare.pop() ?? this.open());
    for (const [tile, decoder] of [...assigned].reverse()) forTiles.set(tile, decoder);
    for (const decoder of spare) decoder?.close();
    return assigned;
  }

  /** Replaces every decoder by one in software, if the browser has those. */
  async avoidHardware(): Promise<void> {
    await this.ready;
    if (this.software === "absent") return;
    this.software = "preferred";
    this.close();
  }

  /** Closes every decoder. Others are opened when they are needed. */
  close(): void {
    for (const decoder of this.all) decoder.close();
    this.forBase = undefined;
    this.forTiles.clear();
  }

  /** The decoders that are open. */
  get all(): Decoder[] {
    return [...(this.forBase ? [this.forBase] : []), ...this.forTiles.values()];
  }

  private take(tile: number): Decoder | undefined {
    const decoder = this.forTiles.get(tile);
    this.forTiles.delete(tile);
    return decoder;
  }

  private config(inSoftware: boolean): VideoDecoderConfig {
    const hardwareAcceleration = inSoftware ? "prefer-software" : "no-preference";
    return { codec: this.codec, optimizeForLatency: true, hardwareAcceleration };
  }

  private open(): Decoder {
    return new Decoder(this.config(this.software === "preferred"), {
      decoded: (pixels) => {
        this.pixels += pixels;
      },
      failed: (decoder) => this.onFailure(decoder),
    });
  }

  /**
   * Platforms refuse a decoder by `QuotaExceededError`, by `EncodingError` or by silence. So the
   * error says little, and any decoder that fails before its first frame counts as refused.
   */
  private onFailure(decoder: Decoder): void {
    if (decoder === this.forBase) this.forBase = undefined;
    for (const [tile, other] of this.forTiles) if (other === decoder) this.forTiles.delete(tile);
    if (decoder.isWorking && !decoder.isBroken) return;
    const wasSoftware = decoder.config.hardwareAcceleration === "prefer-software";
    if (!wasSoftware && this.software !== "absent") {
      this.software = "preferred";
    } else if (!decoder.isWorking) {
      // Where software has never worked, it is no way round the limit.
      const inSoftware = this.all.filter(
        (it) => it.config.hardwareAcceleration === "prefer-software",
      );
      if (!inSoftware.some((it) => it.isWorking)) this.software = "absent";
      this.device.decoders = afterRefusal(this.device.decoders, this.all.length, performance.now());
    }
  }
}
