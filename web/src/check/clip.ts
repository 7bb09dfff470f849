/** Checks a decoder against a clip with known pictures, which every relay serves. */

/** One frame of a track. */
export interface ClipUnit {
  readonly frame: number;
  readonly parent: number | null;
  readonly bytes: readonly number[];
}

/** `crates/media/src/test_clip.rs` makes it. */
export interface Clip {
  readonly codec: string;
  readonly tracks: readonly { readonly units: ClipUnit[]; readonly luma: number[] }[];
}

/** What came of decoding a clip's chains. */
export type Verdict = "right picture" | "wrong picture" | "failed";

/** A decoder that has not finished after this long has failed. */
const TIMEOUT_MS = 3000;
/** A sample is wrong if it is off by more than the conversion of colours explains. */
const TOLERANCE = 20;
/** Drawing may move a few samples over an edge. */
const MAX_WRONG_SHARE = 0.02;

/** Gets the clip for a codec, of which the part before the first dot is enough. */
export async function fetchClip(relay: string, codec: string): Promise<Clip | undefined> {
  const answer = await fetch(new URL(`clip-${codec.split(".")[0]}.json`, relay));
  return answer.ok ? answer.json() : undefined;
}

export const chunkOf = ({ frame, parent, bytes }: ClipUnit, firstStamp = 0) =>
  new EncodedVideoChunk({
    type: parent === null ? "key" : "delta",
    timestamp: firstStamp + frame,
    data: Uint8Array.from(bytes),
  });

/** Resolves to whether a decoder gave out all that it was fed, in time. */
export function flushed(decoder: VideoDecoder, timeoutMs = TIMEOUT_MS): Promise<boolean> {
  const late = new Promise<boolean>((resolve) => setTimeout(resolve, timeoutMs, false));
  const done = decoder.flush().then(() => true);
  return Promise.race([done, late]).catch(() => false);
}

export function close(decoder: VideoDecoder): void {
  if (decoder.state !== "closed") decoder.close();
}

/** Feeds one decoder only the chain of each track's last frame, as the player does. */
export async function checkChains(clip: Clip, config: VideoDecoderConfig): Promise<Verdict> {
  const expected = new Map<number, readonly number[]>();
  const matches: boolean[] = [];
  const output = (frame: VideoFrame) => {
    const luma = expected.get(frame.timestamp);
    if (luma) matches.push(shows(frame, luma));
    frame.close();
  };
  const decoder = new VideoDecoder({ output, error: () => {} });
  let [firstStamp, isDone] = [0, true];
  for (const { units, luma } of clip.tracks) {
    if (!isDone) break;
    decoder.configure(config);
    const chain = [];
    for (let unit = units.at(-1); unit; unit = units[unit.parent ?? -1]) chain.unshift(unit);
    for (const unit of chain) decoder.decode(chunkOf(unit, firstStamp));
    firstStamp += units.length;
    expected.set(firstStamp - 1, luma);
    isDone = await flushed(decoder);
  }
  close(decoder);
  if (matches.includes(false)) return "wrong picture";
  return isDone && matches.length === expected.size ? "right picture" : "failed";
}

/** Whether a grey frame has this luma, in limited range, at the middles of a square grid. */
function shows(frame: VideoFrame, luma: readonly number[]): boolean {
  const { displayWidth: width, displayHeight: height } = frame;
  const context = new OffscreenCanvas(width, height).getContext("2d");
  context?.drawImage(frame, 0, 0);
  const pixels = context?.getImageData(0, 0, width, height).data;
  const cells = Math.sqrt(luma.length);
  const middle = (cell: number, of: number) => Math.floor(((2 * cell + 1) * of) / (2 * cells));
  const wrong = luma.filter((should, index) => {
    const pixel = middle(Math.floor(index / cells), height) * width + middle(index % cells, width);
    const green = pixels?.[4 * pixel + 1] ?? 0;
    return Math.abs(16 + (green * 219) / 255 - should) > TOLERANCE;
  });
  return wrong.length <= MAX_WRONG_SHARE * luma.length;
}

/** Whether this device has a hardware decoder for a codec, and that gets a chain wrong. */
export async function isHardwareWrong(relay: string, codec: string): Promise<boolean> {
  const config = {
    codec,
    optimizeForLatency: true,
    hardwareAcceleration: "prefer-hardware",
  } as const;
  try {
    const clip =
      (await VideoDecoder.isConfigSupported(config)).supported && (await fetchClip(relay, codec));
    // One that fails outright may only be short of slots. If it does so on the call, the pool notices.
    return !!clip && (await checkChains(clip, config)) === "wrong picture";
  } catch {
    return false;
  }
}
