import { afterEach, expect, test, vi } from "vitest";
import { broadcast, Refused } from "../src/live/whip";

afterEach(() => {
  vi.useRealTimers();
  vi.unstubAllGlobals();
  vi.restoreAllMocks();
});

/** A connection that the server closes a moment after it has answered. */
class ClosedConnection {
  readonly connectionState = "closed";
  private readonly transport = Object.assign(new EventTarget(), { state: "closed" });
  private readonly sender = {
    transport: this.transport,
    getParameters: () => ({}),
    setParameters: async () => {},
  };
  addTransceiver = () => ({ sender: this.sender });
  setLocalDescription = async () => {};
  setRemoteDescription = async () => {
    setTimeout(() => this.transport.dispatchEvent(new Event("statechange")), 100);
  };
  close = () => {};
}

test("a page that is replaced stops, although its server is far", async () => {
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout", "performance"] });
  vi.spyOn(AbortSignal, "timeout").mockImplementation((ms) => {
    const limit = new AbortController();
    setTimeout(() => limit.abort(), ms);
    return limit.signal;
  });
  const methods: unknown[] = [];
  vi.stubGlobal("RTCPeerConnection", ClosedConnection);
  // Each request takes six round trips of 300 ms.
  vi.stubGlobal("fetch", (_: unknown, { method, signal }: RequestInit) => {
    methods.push(method);
    const json = async () => ({ replaced: true });
    const answer = { ok: true, headers: new Headers(), text: async () => "", json };
    return new Promise((resolve, reject) => {
      setTimeout(resolve, 1800, answer);
      signal?.addEventListener("abort", reject);
    });
  });
  const stream = { getVideoTracks: () => [{ getSettings: () => ({}) }], getAudioTracks: () => [] };
  const target = () => ({ url: "https://ingest.example/whip", key: "key" });
  const page = new AbortController();
  let ending: unknown;
  broadcast(stream as unknown as MediaStream, target, () => {}, page.signal).catch((error) => {
    ending = error;
  });
  await vi.advanceTimersByTimeAsync(20_000);
  page.abort();
  expect(ending).toBeInstanceOf(Refused);
  expect(methods).toEqual(["POST", "DELETE"]);
});
