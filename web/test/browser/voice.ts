/**
 * Measures a voice from one Chromium's microphone to another's loudspeaker: `make measure-voice`.
 *
 * PulseAudio stands in for the air. What the microphone is given is the left channel of one sink,
 * and what the loudspeaker plays is its right, so one recording has both on one clock. It needs a
 * network namespace of its own, where it drops packets and counts them with nftables.
 */

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium, type Page } from "playwright-core";
import { Cluster, chromiumOptions, openPage, settled } from "./harness";

const RATE_HZ = 48_000;
/** Loudness is taken over each step of this long, which holds one period of the lowest pitch. */
const STEP_MS = 5;
const RAW = ["--raw", "--format=float32le", `--rate=${RATE_HZ}`, "--latency-msec=20"];

const shell = (script: string) => execFileSync("sh", ["-ec", script], { encoding: "utf8" });
const folder = mkdtempSync(join(tmpdir(), "panorelay-voice-"));
process.env.PULSE_SERVER = `unix:${folder}/socket`;

function startAir() {
  const mono = "channels=1 channel_map=mono remix=no";
  const modules = [
    `native-protocol-unix auth-anonymous=1 socket=${folder}/socket`,
    `null-sink sink_name=air rate=${RATE_HZ} norewinds=1`,
    `remap-sink sink_name=mouth master=air master_channel_map=front-left ${mono}`,
    `remap-sink sink_name=ear master=air master_channel_map=front-right ${mono}`,
    `remap-source source_name=microphone master=air.monitor master_channel_map=front-left ${mono}`,
  ];
  const script = modules.map((it) => `load-module module-${it}`);
  script.push("set-default-sink ear", "set-default-source microphone");
  writeFileSync(join(folder, "air.pa"), script.join("\n"));
  const env = { ...process.env, HOME: folder, XDG_RUNTIME_DIR: folder };
  const flags = ["-n", "-F", join(folder, "air.pa"), "--exit-idle-time=-1", "--disable-shm"];
  return spawn("pulseaudio", flags, { env, stdio: "ignore" });
}

/** A buzz whose pitch wanders, which noise suppression takes for speech, and which is on when told. */
function buzz(seconds: number, isOn: (timeS: number) => boolean): Float32Array {
  let phase = 0;
  return Float32Array.from({ length: seconds * RATE_HZ }, (_, at) => {
    const timeS = at / RATE_HZ;
    phase += (2 * Math.PI * (300 + 90 * Math.sin(7 * timeS) * Math.cos(timeS))) / RATE_HZ;
    return isOn(timeS) ? 0.2 * (Math.sin(phase) + Math.sin(2 * phase) + Math.sin(3 * phase)) : 0;
  });
}

/** Says something, and returns for each step whether the mouth and the ear were loud. */
async function say(sound: Float32Array, meanwhile = async () => {}) {
  const recorder = spawn("parec", [...RAW, "--channels=2", "-d", "air.monitor"]);
  const chunks: Buffer[] = [];
  recorder.stdout.on("data", (chunk) => chunks.push(chunk));
  writeFileSync(join(folder, "said"), sound);
  await sleep(300);
  const player = spawn("pacat", [...RAW, "--channels=1", "-d", "mouth", join(folder, "said")]);
  await Promise.all([once(player, "exit"), meanwhile()]);
  await sleep(500);
  recorder.kill();
  const samples = new Float32Array(Uint8Array.from(Buffer.concat(chunks)).buffer);
  const step = (2 * RATE_HZ * STEP_MS) / 1000;
  const [mouth = [], ear = []] = [0, 1].map((channel) => {
    const peaks = Array.from({ length: Math.floor(samples.length / step) }, (_, at) => {
      const part = samples.subarray(at * step, (at + 1) * step);
      return Math.max(...part.filter((_, index) => index % 2 === channel));
    });
    const usual = peaks.toSorted((a, b) => a - b)[Math.floor(0.8 * peaks.length)] ?? 0;
    return peaks.map((peak) => peak > usual / 10);
  });
  return { mouth, ear };
}

/** The time from the start of each word at the mouth to its start at the ear. */
async function mouthToEar(): Promise<string> {
  const { mouth, ear } = await say(buzz(20, (timeS) => timeS % 1.25 > 0.65));
  const starts = [...mouth.keys()].filter((at) => mouth[at] && !mouth[at - 1]);
  const delays = starts.map((at) => (ear.indexOf(true, at) - at) * STEP_MS).sort((a, b) => a - b);
  return `median ${delays[delays.length >> 1]} ms, most ${delays.at(-1)} ms, of ${delays.length} words`;
}

/** The silences at the ear in the middle of one long sound. */
async function silences(seconds: number, meanwhile?: () => Promise<void>): Promise<string> {
  const sound = buzz(seconds, () => true);
  const { mouth, ear } = await say(sound, meanwhile);
  const heard = ear.slice(mouth.indexOf(true) + 500 / STEP_MS, mouth.lastIndexOf(true));
  const gaps = heard.map(Number).join("").match(/0+/g) ?? [];
  const longestMs = STEP_MS * Math.max(0, ...gaps.map((gap) => gap.length));
  const share = ((100 * gaps.join("").length) / heard.length).toFixed(2);
  return `${gaps.length} silences in ${seconds} s, the longest ${longestMs} ms, ${share}% of the time`;
}

const udpPorts = () =>
  shell("ss -Huan").match(/(?<=^\S+ +\d+ +\d+ +\S+:)\d+/gm) ?? ([] as string[]);

/** What crosses some UDP ports while somebody talks, with the headers of IP. */
async function traffic(ports: string[]): Promise<string> {
  const rules = ["dport", "sport"].map((way) => `udp ${way} { ${ports} } counter`);
  shell(`nft 'flush chain ip lab in; ${rules.map((it) => `add rule ip lab in ${it}`).join("; ")}'`);
  const bytes = () => shell("nft list chain ip lab in").match(/(?<=bytes )\d+/g) ?? [];
  let said = "";
  const count = async () => {
    await sleep(1000);
    const [before, startMs] = [bytes(), performance.now()];
    await sleep(4000);
    const kbps = (it: string, way: number) =>
      (8 * (Number(it) - Number(before[way]))) / (performance.now() - startMs);
    const [down, up] = bytes().map(kbps).map(Math.round);
    said = `${down} kbit/s down, ${up} up`;
  };
  await say(
    buzz(6, () => true),
    count,
  );
  return said;
}

const setMicrophone = (page: Page, on: boolean) =>
  page.evaluate((on) => viewer.room.setMicrophone(on), on);

shell(`ip link set lo up
  nft 'add table ip lab; add chain ip lab in { type filter hook input priority 0; }'`);
const air = startAir();
await sleep(1000);
const cluster = await Cluster.start("--relays", "4");
// Two browsers, or the echo canceller of the one would take the other's loudspeaker for its own.
const flags = ["--use-fake-ui-for-media-stream", "--autoplay-policy=no-user-gesture-required"];
const options = { ...chromiumOptions(undefined, flags), ignoreDefaultArgs: ["--mute-audio"] };
const [near, far] = await Promise.all([chromium.launch(options), chromium.launch(options)]);
try {
  cluster.publish("hall", "--width", "1536", "--keep-size");
  const listener = await openPage(far, cluster.link("hall"));
  await settled(listener);
  const speaker = await openPage(near, cluster.link("hall", "video=off"));
  await settled(speaker);
  await setMicrophone(speaker, true);
  await say(buzz(2, () => true));
  console.log("Mouth to ear:", await mouthToEar());
  console.log("No loss:", await silences(10));
  shell("nft 'add rule ip lab in meta l4proto udp numgen random mod 100 < 5 drop'");
  console.log("5% loss on every hop:", await silences(20));
  console.log("Mouth to ear with that loss:", await mouthToEar());
  shell("nft flush chain ip lab in");
  const cut = async () => {
    await sleep(1500);
    shell("nft add rule ip lab in meta l4proto udp drop");
    await sleep(300);
    shell("nft flush chain ip lab in");
  };
  console.log("To check the instrument, a cut of over 300 ms:", await silences(4, cut));
  const link = cluster.link("hall", "video=off");
  const others = [speaker];
  while (others.length < 4) others.push(await openPage(near, link));
  await Promise.all(others.map(settled));
  const known = udpPorts();
  const guide = await openPage(far, cluster.link("hall", "guide&video=off"));
  await settled(guide);
  const ports = udpPorts().filter((port) => !known.includes(port));
  for (const [talks, voices] of [
    [false, 0],
    [true, 0],
    [true, 1],
    [true, 3],
    [false, 4],
  ] as const) {
    await setMicrophone(guide, talks);
    await Promise.all(others.map((page, index) => setMicrophone(page, index < voices)));
    console.log(
      `The guide ${talks ? "talks" : "is quiet"} and hears ${voices}:`,
      await traffic(ports),
    );
  }

  await Promise.all([guide, ...others.slice(1)].map((page) => page.close()));
  shell("nft flush chain ip lab in");
  for (const [whose, page] of Object.entries({ listener, speaker })) {
    // A relay that is stopped is silent. For one that is killed, the kernel would answer.
    const pid = cluster.relays[await settled(page)]?.pid ?? Number.NaN;
    const stop = () => sleep(1500).then(() => void process.kill(pid, "SIGSTOP"));
    console.log(`The ${whose}'s relay dies:`, await silences(6, stop));
    process.kill(pid, "SIGKILL");
  }
} finally {
  await Promise.all([near.close(), far.close(), cluster.stop()]);
  air.kill();
  await once(air, "exit");
  rmSync(folder, { recursive: true });
}
