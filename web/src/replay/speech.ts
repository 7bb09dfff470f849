/** The voices that a recorded unit of sound carries, and the time that they take. */

export const PACKET_S = 0.02;
/** The two highest bits of an entry's length say what it is. `crates/media/src/voices` has the format. */
const ENTRY = { kinds: 0xc000, voice: 0x8000, headerBytes: 10 };
/** The note which says that the voices after it are later than they say. */
const LATER = { kind: 5, bytes: 7 };
/** What was said this long before the previous frame has had to wait for a frame to carry it. */
const BACKLOG_S = 0.125;
/** A longer silence, while the camera was away, is cut to this. */
const MAX_SILENCE_S = 1;
/** A take repeats at most so many packets of a voice from the end of the one before. */
const MAX_REPEATED = 250;

/** 20 ms of somebody's voice, and when it is heard, in seconds after its frame. */
export interface Spoken {
  readonly speaker: number;
  readonly index: number;
  afterS: number;
  readonly bytes: Uint8Array;
}

export function voicesOf(unit: Uint8Array): Spoken[] {
  const [view, voices] = [new DataView(unit.buffer, unit.byteOffset, unit.length), [] as Spoken[]];
  for (let at = 4, laterMs = 0; at + 2 <= unit.length; ) {
    const [word, start] = [view.getUint16(at), at + 2];
    at = start + (word & ~ENTRY.kinds);
    if (at > unit.length || (word & ENTRY.kinds) !== ENTRY.voice) continue;
    if (at - start === LATER.bytes && unit[start] === LATER.kind) laterMs = view.getInt32(at - 4);
    if (at - start <= ENTRY.headerBytes) continue;
    voices.push({
      speaker: view.getUint32(start),
      index: view.getUint32(start + 4),
      afterS: (laterMs + view.getInt16(start + 8)) / 1000 - PACKET_S,
      bytes: unit.subarray(start + ENTRY.headerBytes, at),
    });
  }
  return voices;
}

/**
 * What was said while the camera was away is spread over the frames that follow, several times as
 * densely as it was spoken. Each of those stands for `holdS` longer than its recorded `intervalS`,
 * while its share is heard. The last voice of any frame ends `lastsS` after that frame's start.
 */
export function speechOf(unit: Uint8Array, intervalS: number) {
  const voices = voicesOf(unit);
  let [saidS, lastsS] = [voices[0]?.afterS ?? 0, 0];
  const isBacklog = saidS < -intervalS - BACKLOG_S;
  let heardS = 0;
  for (const voice of voices) {
    heardS += Math.min(Math.max(voice.afterS - saidS, 0), MAX_SILENCE_S);
    saidS = voice.afterS;
    if (isBacklog) voice.afterS = heardS;
    lastsS = Math.max(lastsS, voice.afterS + PACKET_S);
  }
  return { voices, lastsS, holdS: isBacklog ? Math.max(lastsS - intervalS, 0) : 0 };
}

/** Finds the voices that two takes both have. Relays give a stream's next tiler the last of them again. */
export class Repeats {
  /** By speaker, the index of the last packet: in the present take, and in the one that led to it. */
  private latest = new Map<number, number>();
  private earlier = new Map<number, number>();

  /** Notes that the replay has played on into the next take. */
  nextTake(): void {
    [this.earlier, this.latest] = [this.latest, new Map()];
  }

  /** Notes a packet that is to be played. Says whether the take before did not have it. */
  isNew({ speaker, index }: Pick<Spoken, "speaker" | "index">): boolean {
    const back = (this.earlier.get(speaker) ?? Number.NaN) - index;
    if (back >= 0 && back < MAX_REPEATED) return false;
    this.earlier.delete(speaker);
    this.latest.set(speaker, index);
    return true;
  }
}
