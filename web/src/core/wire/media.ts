/** The datagrams that a viewer reads. */

import { type Header, MAX_CHAIN_FRAMES, MAX_UNIT_BYTES } from "../unit";
import { Malformed, Reader } from "./bytes";

const MEDIA = 1;
const SIGN = 4;

/** A relay's answer to a report that media does not answer. */
export interface Sign {
  /** When that report was sent. */
  readonly answers: number;
  /** Whether the relay has a live base to send. */
  readonly live: boolean;
  /** Whether it has given up expecting one, as when the call has no camera. */
  readonly dry: boolean;
  /** Whether media for this viewer is waiting for its turn. */
  readonly queued: boolean;
  /** Whether it hears no other relay. */
  readonly alone: boolean;
  /** Whether its own next frame of the base is overdue. */
  readonly starved: boolean;
}

/** Reads a datagram if it is a sign. Throws {@link Malformed}. */
export function decodeSign(datagram: Uint8Array): Sign | undefined {
  if (datagram[0] !== SIGN) return undefined;
  const reader = new Reader(datagram.subarray(1));
  const zigzag = reader.unsigned();
  const answers = zigzag % 2 ? -(zigzag + 1) / 2 : zigzag / 2;
  const bits = reader.unsigned();
  const flag = (bit: number) => ((bits >> bit) & 1) === 1;
  return {
    answers,
    live: flag(0),
    dry: flag(1),
    queued: flag(2),
    alone: flag(3),
    starved: flag(4),
  };
}

/** A run of one unit's bytes. Never empty. */
export interface Fragment {
  readonly header: Header;
  readonly offset: number;
  readonly bytes: Uint8Array;
}

/** One numbered packet of fragments. It has none if it only shows the path to be alive. */
export interface Media {
  readonly number: number;
  readonly fragments: readonly Fragment[];
}

/** Reads one datagram, borrowing its bytes. Throws {@link Malformed}. */
export function decodeMedia(datagram: Uint8Array): Media {
  const reader = new Reader(datagram);
  if (reader.byte() !== MEDIA) throw new Malformed("kind of datagram");
  const number = reader.unsigned();
  const take = reader.unsigned();
  const fragments = [];
  // A fragment starts with its unit's size, which is never 0; padding is zeros.
  while (reader.peek()) fragments.push(decodeFragment(take, reader));
  return { number, fragments };
}

function decodeFragment(take: number, reader: Reader): Fragment {
  const size = reader.unsigned(MAX_UNIT_BYTES + 1);
  const offset = reader.unsigned();
  const track = reader.unsigned(2 ** 16);
  const frame = reader.unsigned(2 ** 31);
  const back = reader.unsigned(Math.min(frame, MAX_CHAIN_FRAMES) + 1);
  const captured = reader.unsigned();
  const checksum = reader.fixed(4);
  const length = reader.fixed(2);
  if (length === 0 || offset + length > size) throw new Malformed("fragment");
  const parent = back > 0 ? frame - back : null;
  const header = { take, track, frame, parent, captured, size, checksum };
  return { header, offset, bytes: reader.bytes(length) };
}
