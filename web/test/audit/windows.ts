/** A participant's window, which talks, points, and notes all that it gets through the embedding API. */

import type { Browser, Page } from "playwright-core";
import type { ViewerElement } from "../../src";
import { openPage, settled } from "../browser/harness";
import { HOP_MS, type Seen } from "./check";

/** The lower of the two pitches of each voice, in Hz. The other is 300 higher. */
export const VOICES = { Gus: 500, Ann: 1200, Mia: 1900 };
/** Those whose pixels are read. The others' sound is. */
export const READERS = ["Pat", "Sam"];

declare global {
  var seen: Seen;
}

/**
 * Returns a function that takes sound at 48 kHz, a sample at a time, and calls back whenever a voice
 * changes pitch. It also runs in an audio worklet, and so names nothing outside itself.
 */
export function hopDetector(voices: Record<string, number>, onHop: (name: string) => void) {
  const block: number[] = [];
  const wasHigh: Record<string, boolean> = {};
  const level = (hz: number) => {
    const factor = 2 * Math.cos((2 * Math.PI * hz) / 48_000);
    let [last, earlier] = [0, 0];
    for (const sample of block) [last, earlier] = [sample + factor * last - earlier, last];
    return (2 * Math.sqrt(last ** 2 + earlier ** 2 - factor * last * earlier)) / block.length;
  };
  return (sample: number) => {
    if (block.push(sample) < 960) return;
    for (const [name, hz] of Object.entries(voices)) {
      const [low, high] = [level(hz), level(hz + 300)];
      if (Math.max(low, high) < Math.max(0.08, 3 * Math.min(low, high))) continue;
      if (wasHigh[name] === low > high) onHop(name);
      wasHigh[name] = high > low;
    }
    block.length = 0;
  };
}

/** Runs in the page. The microphone is a tone, which no noise suppression touches. */
function talk([hz, hopMs]: readonly [number, number]): Promise<void> {
  navigator.mediaDevices.getUserMedia = async () => new MediaStream();
  AudioContext.prototype.createMediaStreamSource = function () {
    const tone = new OscillatorNode(this, { frequency: hz + 150 });
    const hop = new OscillatorNode(this, { type: "square", frequency: 500 / hopMs });
    // A square wave is normalised to its overshoot, so its plateau is at 0.85.
    hop.connect(new GainNode(this, { gain: 150 / 0.85 })).connect(tone.frequency);
    for (const oscillator of [tone, hop]) oscillator.start();
    return tone.connect(new GainNode(this, { gain: 0.25 })) as MediaStreamAudioSourceNode;
  };
  setInterval(() => viewer.room.point({ yawDeg: 40 * Math.random(), pitchDeg: 0 }), 250);
  return viewer.room.setMicrophone(true);
}

/** Runs in the page, after the probe that reads each screen's pixels into `shots`. */
async function note([name, hasVideo, detector]: readonly [string, boolean, string]) {
  const { room } = viewer;
  globalThis.seen = {
    ...{ name, hasVideo, screens: [], statuses: [], lists: [] },
    ...{ listens: !globalThis.shots, voices: {}, pointers: {}, stalls: [] },
  };
  let tick = Date.now();
  setInterval(() => {
    if (Date.now() - tick > 100) seen.stalls.push([tick, Date.now()]);
    tick = Date.now();
  }, 20);
  const add = (times: Record<string, number[]>, name: string, at: number) => {
    times[name] ??= [];
    times[name].push(at);
  };
  viewer.on("change", () => seen.statuses.push([Date.now(), viewer.status]));
  viewer.on("draw", ({ frame }) => {
    const { stamps = [], blackShare = 0 } = globalThis.shots?.pop() ?? {};
    // Only the stamps of `publish --stamp` have the fixed squares that make them legible.
    const isStamped = stamps.some((it) => it.legible);
    const numbers = stamps.filter((it) => it.legible || !isStamped).map((it) => it.frame);
    const take = Number(viewer.take?.id);
    seen.screens.push({ at: Date.now(), take, frame, stamps: numbers, blackShare });
  });
  const list = () => room.view?.participants ?? [];
  room.on("change", () => seen.lists.push([Date.now(), list().map((it) => it.name)]));
  room.on("pointer", ({ from }) => {
    add(seen.pointers, String(list().find((it) => it.id === from)?.name), Date.now());
  });
  if (!seen.listens) return;
  const worklet = `registerProcessor("ear", class extends AudioWorkletProcessor {
    onHop = (name) => this.port.postMessage([name, Date.now()]);
    hear = ${detector}this.onHop);
    process([[samples]]) { for (const sample of samples ?? []) this.hear(sample); return true; }
  })`;
  const { context } = room.voices;
  await context.audioWorklet.addModule(`data:text/javascript,${encodeURIComponent(worklet)}`);
  const ear = new AudioWorkletNode(context, "ear");
  ear.port.onmessage = ({ data: [name, at] }) => add(seen.voices, name, at);
  room.voices.connect(ear).connect(context.destination);
}

export async function join(browser: Browser, name: string, link: string): Promise<Page> {
  // Drawing in software holds up the page's thread, and so its voices, unless the window is tiny.
  const viewport = READERS.includes(name) ? { width: 400, height: 300 } : { width: 96, height: 72 };
  const page = await openPage(browser, link.replace("#", `&name=${name}#`), { viewport });
  await settled(page);
  const hz = VOICES[name as keyof typeof VOICES];
  if (hz) await page.evaluate(talk, [hz, HOP_MS] as const);
  return page;
}

export function startNoting(page: Page, name: string): Promise<void> {
  const detector = `(${hopDetector})(${JSON.stringify(VOICES)}, `;
  return page.evaluate(note, [name, !page.url().includes("video=off"), detector] as const);
}

/** Runs in the page: tries for a while to get in, and returns `live` if it ever was. */
export async function knock([relay, token]: readonly [string, string]): Promise<string> {
  const element = document.createElement("panorelay-viewer") as ViewerElement;
  const attributes = { relay, token, call: "hall", name: "Outsider", video: "off" };
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  let status = "connecting";
  element.addEventListener("status", (event) => {
    if (status !== "live") status = (event as CustomEvent).detail;
  });
  document.body.append(element);
  await new Promise((resolve) => setTimeout(resolve, 1500));
  element.remove();
  return status;
}
