/** Shares the device's video decoders between the base and the tiles. */

import type { Unit } from "../media";
import { Decoder } from "./decoder";
import { afterRefusal, type Device, limitsOf, withWorking } from "./limits";

/** One take's decoders: one for the base, and one for each track that was lately needed. */
export class Pool {
  private forBase: Decoder | undefined;
  /** By track, the least needed first. */
  private readonly forTracks = new Map<number, Decoder>();
  /** The most tracks that any picture has had. */
  private mostTracks = 0;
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

  /** The base's decoder. Without it there is no picture, so it takes a track's if it has none. */
  get base(): Decoder {
    if (!this.forBase) {
      const [track] = [...this.forTracks].find(([, decoder]) => decoder.isWorking) ?? [];
      this.forBase = (track === undefined ? undefined : this.take(track)) ?? this.open();
    }
    return this.forBase;
  }

  /**
   * Finds decoders for the tracks of one picture, as far down the list as the device's limit goes.
   * Tracks that are not on it give theirs up first.
   */
  assign(wanted: readonly number[]): Map<number, Decoder> {
    const { device, forTracks } = this;
    const working = this.all.filter((decoder) => decoder.isWorking).length;
    device.decoders = withWorking(device.decoders, working, performance.now());
    const room = limitsOf(device).decoders - 1;
    const tracks = wanted.slice(0, room);
    this.mostTracks = Math.max(this.mostTracks, tracks.length);
    const idle = [...forTracks.keys()].filter((track) => !tracks.includes(track));
    const over = idle.length + tracks.length - Math.min(room, this.mostTracks);
    const spare = idle.slice(0, Math.max(over, 0)).map((track) => this.take(track));
    const assigned = new Map<number, Decoder>();
    for (const track of tracks) assigned.set(track, this.take(track) ?? spare.pop() ?? this.open());
    for (const [track, decoder] of [...assigned].reverse()) forTracks.set(track, decoder);
    for (const decoder of spare) decoder?.close();
    return assigned;
  }

  /** How many units of a chain its track's decoder has yet to be fed. */
  lacking(chain: readonly Unit[]): number {
    return this.forTracks.get(chain[0]?.track ?? -1)?.lacking(chain) ?? chain.length;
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
    this.forTracks.clear();
  }

  /** The decoders that are open. */
  get all(): Decoder[] {
    return [...(this.forBase ? [this.forBase] : []), ...this.forTracks.values()];
  }

  private take(track: number): Decoder | undefined {
    const decoder = this.forTracks.get(track);
    this.forTracks.delete(track);
    return decoder;
  }

  private config(inSoftware: boolean): VideoDecoderConfig {
    const hardwareAcceleration = inSoftware ? "prefer-software" : "no-preference";
    return { codec: this.codec, optimizeForLatency: true, hardwareAcceleration };
  }

  private open(): Decoder {
    return new Decoder(this.config(this.software === "preferred"), (decoder) =>
      this.onFailure(decoder),
    );
  }

  /**
   * Platforms refuse a decoder by `QuotaExceededError`, by `EncodingError` or by silence. So the
   * error says little, and any decoder that fails before its first frame counts as refused.
   */
  private onFailure(decoder: Decoder): void {
    if (decoder === this.forBase) this.forBase = undefined;
    for (const [track, other] of this.forTracks)
      if (other === decoder) this.forTracks.delete(track);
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
      const open = this.all.filter((it) => it.track !== undefined).length;
      this.device.decoders = afterRefusal(this.device.decoders, open, performance.now());
    }
  }
}
