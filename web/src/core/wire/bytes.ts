/** The integers that datagrams are made of. They pass 32 bits, so there are no shifts here. */

/** Bytes that are not what the protocol says. They end the connection that carried them. */
export class Malformed extends Error {
  constructor(what: string) {
    super(`malformed ${what}`);
  }
}

/** Maps 0, -1, 1, -2 and so on to 0, 1, 2, 3. */
export const zigzag = (value: number) => (value < 0 ? -2 * value - 1 : 2 * value);

/** Appends an unsigned LEB128. */
export function put(out: number[], value: number): void {
  let rest = value;
  for (; rest >= 0x80; rest = Math.floor(rest / 0x80)) out.push((rest % 0x80) | 0x80);
  out.push(rest);
}

/** Reads a datagram from its start. */
export class Reader {
  private at = 0;

  constructor(private readonly data: Uint8Array) {}

  /** The next byte, which stays unread. */
  peek(): number | undefined {
    return this.data[this.at];
  }

  byte(): number {
    const byte = this.data[this.at++];
    if (byte === undefined) throw new Malformed("length");
    return byte;
  }

  bytes(count: number): Uint8Array {
    this.at += count;
    if (this.at > this.data.length) throw new Malformed("length");
    return this.data.subarray(this.at - count, this.at);
  }

  /** An integer of so many bytes, in network order. */
  fixed(width: number): number {
    let value = 0;
    for (let i = 0; i < width; i++) value = value * 0x100 + this.byte();
    return value;
  }

  /** An unsigned LEB128 below `limit`. */
  unsigned(limit = 2 ** 53): number {
    let value = 0;
    for (let scale = 1; scale < 2 ** 56; scale *= 0x80) {
      const byte = this.byte();
      value += (byte & 0x7f) * scale;
      if (value >= limit) break;
      if (byte < 0x80) return value;
    }
    throw new Malformed("integer");
  }
}
