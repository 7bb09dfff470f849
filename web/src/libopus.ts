/** libopus as WebAssembly. It is a file of its own, which only browsers without an Opus decoder load. */

export { OpusDecoder as LibOpus } from "opus-decoder";
