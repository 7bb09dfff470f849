/** What a page does before its viewer has loaded, and after it is loaded again. */

import { afterEach, expect, test, vi } from "vitest";
import type { NetCommand } from "../src/messages";
import type { RoomInput } from "../src/room/types";

const obeyed = vi.hoisted((): unknown[] => []);
vi.mock("../src/net/driver", () => ({
  Driver: class {
    onCommand = (command: unknown) => obeyed.push(command);
  },
}));

afterEach(() => {
  vi.resetModules();
  vi.unstubAllGlobals();
});

test("no decision is lost that a guide makes while the viewer loads", async () => {
  const scope = { onmessage: (_: { data: NetCommand | { type: "join" } }) => {} };
  vi.stubGlobal("self", scope);
  vi.stubGlobal("isSecureContext", true);
  await import("../src/net/worker");
  const own = { name: "Ann", guide: true, hand: false, microphone: false };
  const kept: RoomInput[] = [
    { lock: true },
    { rule: { participant: 1, ruling: "removed" } },
    { rule: { participant: 2, ruling: "muted" } },
    { presence: own },
  ];
  const replaced: RoomInput[] = [{ presence: { ...own, name: "" } }, { lock: false }];
  for (const input of [...replaced, ...kept]) scope.onmessage({ data: { type: "room", input } });
  scope.onmessage({ data: { type: "join" } });
  expect(obeyed).toEqual(kept.map((input) => ({ type: "room", input })));
});

/** The index of the first packet that is said so long after a page was loaded at `loadedMs`. */
async function firstIndex(loadedMs: number, afterMs: number): Promise<number | undefined> {
  const port = { onmessage: (_: { data: Float32Array }) => {} };
  const stubs = {
    performance: { timeOrigin: loadedMs, now: () => afterMs },
    navigator: { mediaDevices: { getUserMedia: () => ({}) } },
    AudioContext: class {
      audioWorklet = { addModule: async () => {} };
      createMediaStreamSource = () => ({ connect: () => {} });
    },
    AudioWorkletNode: class {
      port = port;
    },
    AudioData: class {
      close = () => {};
    },
    AudioEncoder: class {
      state = "configured";
      constructor(private readonly init: { output: (chunk: unknown) => void }) {}
      configure = () => {};
      encode = () => this.init.output({ byteLength: 1, copyTo: () => {} });
    },
  };
  const { capture } = await import("../src/room/microphone");
  for (const [name, stub] of Object.entries(stubs)) vi.stubGlobal(name, stub);
  const indexes: number[] = [];
  await capture((index) => indexes.push(index), new AbortController().signal);
  port.onmessage({ data: new Float32Array(960).fill(0.5) });
  vi.unstubAllGlobals();
  return indexes[0];
}

test("a voice's packets are numbered on after a reload, so that none passes for a copy", async () => {
  const loadedMs = Date.UTC(2027, 0, 1);
  const before = await firstIndex(loadedMs, 9_000);
  const after = await firstIndex(loadedMs + 15_000, 9_000);
  expect(Number(after) - Number(before)).toBe(15_000 / 20);
});
