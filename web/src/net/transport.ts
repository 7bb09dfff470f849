/** One connection to one shard, over either transport. It moves bytes and reads none of them. */

import { weeklyHashes } from "./certificate";

/** Chromium keeps one unread datagram unless told otherwise. This is a second of a fast link. */
const UNREAD_DATAGRAMS = 4096;
/** A report is worthless once another follows, so it never joins a queue longer than this. */
const UNSENT = { datagrams: 8, bytes: 16 << 10 };
/** The first byte of each WebSocket frame. */
const [MESSAGE, DATAGRAM] = [0, 1];
/** On a stream each message follows its length. A WebSocket frame has its own. */
const LENGTH_BYTES = 4;

/** How an open channel carries datagrams. */
export interface Traits {
  /** Whether they come in order and are never lost, as on TCP. */
  readonly isStream: boolean;
  /** The size of the largest that it sends, if it has a limit. */
  readonly maxDatagram?: number;
}

/** What a channel tells its owner. If one of these throws, the channel closes. */
export interface Listener {
  opened(traits: Traits): void;
  /** The next bytes of the reliable stream. */
  stream(bytes: Uint8Array): void;
  datagram(bytes: Uint8Array): void;
  /** It has ended, or never opened. */
  closed(): void;
}

/** An attempt at a connection. Nothing may be sent before it has opened. */
export interface Channel {
  /** Sends one whole message, with its length. */
  send(message: Uint8Array): void;
  sendDatagram(bytes: Uint8Array): void;
  close(): void;
}

const ignore = () => {};

/** Dials by WebTransport. `key` vouches for a relay whose certificate nobody signed. */
export function openWebTransport(
  url: string,
  key: string | undefined,
  listener: Listener,
): Channel {
  let transport: WebTransport | undefined;
  let stream: WritableStreamDefaultWriter | undefined;
  let datagrams: WritableStreamDefaultWriter | undefined;
  let closed = false;
  const run = async () => {
    const hashes = key ? await weeklyHashes(key, Date.now()) : [];
    if (closed) return;
    const serverCertificateHashes = hashes.map((value) => ({ algorithm: "sha-256", value }));
    transport = new WebTransport(url, { serverCertificateHashes });
    transport.closed.catch(ignore);
    await transport.ready;
    const duplex: Duplex = transport.datagrams;
    duplex.incomingHighWaterMark = duplex.incomingMaxBufferedDatagrams = UNREAD_DATAGRAMS;
    datagrams = (duplex.createWritable?.() ?? duplex.writable).getWriter();
    const { readable, writable } = await transport.createBidirectionalStream();
    stream = writable.getWriter();
    listener.opened({ isStream: false, maxDatagram: duplex.maxDatagramSize });
    await Promise.race([
      pump(duplex.readable, (bytes) => listener.datagram(bytes)),
      pump(readable, (bytes) => listener.stream(bytes)),
    ]);
  };
  const close = () => {
    closed = true;
    try {
      transport?.close();
    } catch {
      // Chromium throws if it is still connecting, and closes all the same.
    }
  };
  run().catch(ignore).finally(close).finally(listener.closed);
  return {
    send: (message) => void stream?.write(message).catch(ignore),
    sendDatagram: (bytes) => {
      if ((datagrams?.desiredSize ?? 0) > -UNSENT.datagrams) datagrams?.write(bytes).catch(ignore);
    },
    close,
  };
}

/** Dials by WebSocket. */
export function openWebSocket(url: string, listener: Listener): Channel {
  let socket: WebSocket;
  try {
    socket = new WebSocket(url);
  } catch {
    // Some browsers throw where the site's policy forbids the address.
    queueMicrotask(listener.closed);
    return { send: ignore, sendDatagram: ignore, close: ignore };
  }
  socket.binaryType = "arraybuffer";
  socket.onopen = () => listener.opened({ isStream: true });
  socket.onclose = socket.onerror = listener.closed;
  socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>) => {
    try {
      const frame = new Uint8Array(data);
      if (frame[0] === MESSAGE) listener.stream(withLength(frame.subarray(1)));
      else listener.datagram(frame.subarray(1));
    } catch {
      socket.close();
    }
  };
  const send = (kind: number, bytes: Uint8Array) => {
    if (socket.readyState === WebSocket.OPEN) socket.send(concat([kind], bytes));
  };
  return {
    send: (message) => send(MESSAGE, message.subarray(LENGTH_BYTES)),
    sendDatagram: (bytes) => {
      if (socket.bufferedAmount < UNSENT.bytes) send(DATAGRAM, bytes);
    },
    close: () => socket.close(),
  };
}

/** The standard has renamed these, and browsers have one name or the other. */
interface Duplex extends WebTransportDatagramDuplexStream {
  incomingMaxBufferedDatagrams?: number;
  createWritable?: () => WritableStream;
}

async function pump(stream: ReadableStream<Uint8Array>, take: (bytes: Uint8Array) => void) {
  const reader = stream.getReader();
  for (let next = await reader.read(); !next.done; next = await reader.read()) take(next.value);
}

function withLength(message: Uint8Array): Uint8Array {
  const bytes = concat(new Uint8Array(LENGTH_BYTES), message);
  new DataView(bytes.buffer).setUint32(0, message.length);
  return bytes;
}

function concat(first: ArrayLike<number>, second: Uint8Array): Uint8Array<ArrayBuffer> {
  const bytes = new Uint8Array(first.length + second.length);
  bytes.set(first);
  bytes.set(second, first.length);
  return bytes;
}
