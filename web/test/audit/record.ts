/**
 * Records what real browsers get while relays, ingests and a camera fail under load, and checks it.
 *
 *     make audit-browsers STORY=relays|ingests SEED=N   leaves out/audit-STORY/history.json, and the logs
 *     npm --prefix web run audit -- check|doctor FILE   checks a history again, or shows that each check can fail
 *
 * `ONLY=apart` makes every fault of STORY=relays one kind. journal/outside-check.md has the results.
 */

import { createHash } from "node:crypto";
import { once } from "node:events";
import { mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { directionOf } from "../../src/sphere";
import { launch, openPage } from "../browser/harness";
import { record, startProbe } from "../browser/probe";
import { audit, doctor, type Fault, type History, type Saved } from "./check";
import { FAULTS, type FaultKind, Servers } from "./servers";
import { hopDetector, join, knock, READERS, startNoting, VOICES } from "./windows";

const [story = "", folder = "", seed = "1"] = process.argv.slice(2);
if (story === "check" || story === "doctor") {
  const history = JSON.parse(readFileSync(folder, "utf8"));
  process.exit((story === "check" ? audit : doctor)(history) ? 0 : 1);
}

/** The promises ask for 10 s between failures. */
const APART_MS = 11_000;
const DOWN_MS = 3000;
const SLOTS = FAULTS.length;
/** A pushed picture has 18 bands, each one bit of the camera's frame number. The lowest six are in view. */
const BANDS = 18;
const LOAD = `name = "load"
duration_s = ${(SLOTS * APART_MS) / 1000 + 8}
cluster = { relays = 4, threads = 1, egress_mbps = 10000 }
[[calls]]
count = 3
viewers = [10, 80]
stay_s = [15, 60]
voices = 2
camera = { top_mbps = 20 }
audience = [{ link = { mbps = [3, 12], swing_s = [2, 5], rtt_ms = [20, 100], loss = 0.002 } }]`;

let draws = 0;
const random = () =>
  createHash("sha256").update(`${seed} ${draws++}`).digest().readUInt32BE() / 2 ** 32;
const shuffled = <T>(items: readonly T[]) =>
  items
    .map((item) => ({ item, key: random() }))
    .sort((a, b) => a.key - b.key)
    .map((it) => it.item);

rmSync(folder, { recursive: true, force: true });
mkdirSync(folder, { recursive: true });
const servers = new Servers(folder);
const faults: Fault[] = [];
/** Each publisher's name, and the most frames that its status has shown as saved. */
const publishers = new Map<string, number>();
const logOf = (name: string) => readFileSync(`${folder}/${name}.log`, "utf8");

function savedBy([name, polled]: [string, number]): Saved {
  const logged = (pattern: RegExp) => logOf(name).match(pattern)?.map(Number) ?? [];
  return {
    takes: logged(/(?<=Publishing take )\d+/g),
    count: Math.max(polled, ...logged(/\d+(?= saved)/g)),
  };
}

/** Fails one of the call's homes, or else the relay of one of its windows. */
async function failRelay(kind: FaultKind, pages: Page[]): Promise<void> {
  const edges = pages.map((page) => page.evaluate(() => Number(viewer.link.relay?.id)));
  const homes = await servers.homes("hall");
  const id = Number(shuffled([...homes, ...(await Promise.all(edges))])[0]);
  const role = ["first home", "second home"][homes.indexOf(id)] ?? "edge";
  faults.push({ at: Date.now(), what: `${kind} relay ${id}, ${role}` });
  await servers.fail(id, kind, DOWN_MS);
}

/** A camera, and the failures that go with it. */
interface Story {
  probe(page: Page): Promise<void>;
  steps: ((pages: Page[]) => Promise<void>)[];
  end(): Promise<void>;
}

async function failingRelays(): Promise<Story> {
  const picture = "--stamp --width 1536 --keep-size --fps 15 --top-mbps 8";
  const camera = servers.spawn("camera", `publish --call hall --record ${picture}`);
  publishers.set("camera", 0);
  return {
    probe: startProbe,
    steps: FAULTS.map(
      (kind) => (pages) => failRelay((process.env.ONLY as FaultKind) ?? kind, pages),
    ),
    async end() {
      camera.kill("SIGINT");
      await once(camera, "exit");
    },
  };
}

async function failingIngests(): Promise<Story> {
  const key = servers.token("hall", "--stream-key --record");
  const startedAt = Date.now();
  const startIngest = async () => {
    const name = `ingest${publishers.size}`;
    const started = await servers.startIngest(name, "--keep-size --drain-s 1");
    publishers.set(name, 0);
    const poll = async () => {
      for (; ; await sleep(100)) {
        const { calls } = await (await started.status()).json();
        publishers.set(name, Math.max(Number(publishers.get(name)), calls.hall?.saved ?? 0));
      }
    };
    poll().catch(() => {});
    return started;
  };
  let ingest = await startIngest();
  const push = () => {
    const number = `(N+${Math.round(((Date.now() - startedAt) * 15) / 1000)})`;
    const bit = `mod(floor(${number}/pow(2,mod(Y+12,${BANDS}))),2)`;
    const source = `color=s=2x${BANDS}:r=15,format=gray,geq=lum='40+175*${bit}',scale=1152:576:flags=neighbor`;
    const target =
      random() < 0.5
        ? `flv rtmp://127.0.0.1:${ingest.at.rtmp}/live/${key}`
        : `mpegts -pes_payload_size 0 srt://127.0.0.1:${ingest.at.srt}?streamid=${key}`;
    const codecs =
      "-pix_fmt yuv420p -c:v libx264 -preset ultrafast -tune zerolatency -g 30 -c:a aac";
    const inputs = `-re -f lavfi -i ${source} -re -f lavfi -i anullsrc=r=48000`;
    const command = `-v error -nostdin ${inputs} ${codecs} -flush_packets 1 -f ${target}`;
    return Object.assign(servers.spawn("camera", command, "ffmpeg"), { by: target.split(" ")[0] });
  };
  let camera = push();
  const connections = () =>
    [...publishers.keys()].map(logOf).join().split("camera connected").length;
  /** After `strike` the camera is away for a while, and then pushes again. */
  const away = async (what: string, keeps: Fault["keeps"], strike: () => unknown) => {
    const at = Date.now();
    await Promise.all([strike(), sleep(DOWN_MS)]);
    const [before, known] = [camera.by, connections()];
    camera = push();
    while (connections() === known) await sleep(10);
    faults.push({
      at,
      what: `${what} (${before}, ${camera.by})`,
      keeps,
      cameraBack: Date.now(),
    });
  };
  const replace = (what: string, signal: NodeJS.Signals, keeps?: "frames") => async () => {
    const [old, oldCamera] = [ingest, camera];
    await away(what, keeps, async () => {
      old.child.kill(signal);
      ingest = await startIngest();
    });
    // One that was paused wakes up beside its successor, with a backlog and a camera that still pushes.
    await sleep(DOWN_MS);
    old.child.kill("SIGCONT");
    await sleep(DOWN_MS);
    oldCamera.kill("SIGKILL");
  };
  const marks = Array.from({ length: 24 }, (_, column) => {
    const squares = [6, 7, 8, 9, 10, 11].map((band) =>
      directionOf("erp", [(column + 0.5) / 24, (band + 0.5) / BANDS]),
    );
    return { squares, around: squares };
  });
  return {
    probe: (page) => page.evaluate(record, marks),
    steps: [
      () => away("the camera is killed", "take", () => camera.kill("SIGKILL")),
      () => away("the camera falls silent", "take", () => camera.kill("SIGSTOP")),
      replace("kill the ingest", "SIGKILL"),
      replace("pause the ingest", "SIGSTOP"),
      replace("drain the ingest", "SIGTERM", "frames"),
      (pages) => failRelay("wipe", pages),
      (pages) => failRelay("isolate", pages),
      (pages) => failRelay("apart", pages),
    ],
    async end() {
      ingest.child.kill("SIGTERM");
      await once(ingest.child, "exit");
    },
  };
}

/** The frame numbers of each take in a fetched file: see docs/dev/recorder.md. */
function framesIn(file: Buffer): History["fetched"] {
  const takes: History["fetched"] = {};
  let frames: number[] = [];
  for (let at = 0; at < file.length; at += 28 + file.readUInt32BE(at + 8)) {
    const frame = file.readUInt32BE(at + 4);
    if (frame === 0xffffffff) {
      const manifest = file.toString("utf8", at + 28, at + 28 + file.readUInt32BE(at + 8));
      frames = [];
      takes[JSON.parse(manifest).take.id] = frames;
    } else frames.push(frame);
  }
  return takes;
}

async function readExport(): Promise<History["exported"]> {
  await servers.run("recording export hall");
  const decode = (flags: string) => servers.run(`-v error -i hall.mp4 ${flags} -`, "ffmpeg");
  const sound = new Float32Array(Uint8Array.from(await decode("-ac 1 -ar 48000 -f f32le")).buffer);
  const voices: Record<string, number[]> = {};
  let heard = 0;
  const hear = hopDetector(VOICES, (name) => {
    voices[name] ??= [];
    voices[name].push(Math.round(heard / 48));
  });
  for (; heard < sound.length; heard++) hear(Number(sound[heard]));
  const pixels = await decode(`-vf scale=6:${BANDS}:flags=area -pix_fmt gray -f rawvideo`);
  const numberAt = (start: number) =>
    Array.from({ length: BANDS }, (_, band) =>
      Number(pixels[start + 6 * band]) > 128 ? 2 ** ((band + 12) % BANDS) : 0,
    ).reduce((sum, bit) => sum + bit);
  const stamps = Array.from({ length: pixels.length / 6 / BANDS }, (_, picture) =>
    story === "ingests" ? [0, 1, 2, 3, 4, 5].map((x) => numberAt(6 * BANDS * picture + x)) : [0],
  );
  const powers = Array.from({ length: sound.length / 48_000 }, (_, second) =>
    sound.subarray(48_000 * second, 48_000 * (second + 1)).reduce((sum, it) => sum + it * it, 0),
  );
  return { voices, ms: sound.length / 48, powers, stamps };
}

// Two browsers, since windows that draw in software hold up all others that share their GPU process.
const start = () => launch(undefined, ["--autoplay-policy=no-user-gesture-required"]);
const [browser, readers] = await Promise.all([start(), start()]);
try {
  await Promise.all(servers.ids.map((id) => servers.startRelay(id)));
  await sleep(2000);
  const { probe, steps, end } = await (story === "ingests" ? failingIngests : failingRelays)();

  // Gus guides, Ann talks too, Mia is muted, Rex is removed, and then the call is locked.
  const shared = servers.token("hall", "--right speak");
  const rexToken = servers.token("hall", "--right speak --viewer rex");
  const link = (settings: string, token = shared) =>
    `${servers.url(0)}/?call=hall&${settings}#token=${token}`;
  const links = {
    Gus: link("guide&video=off", servers.token("hall", "--right guide")),
    Ann: link("transport=webtransport"),
    Mia: link("transport=websocket"),
    Pat: link("transport=webtransport"),
    Sam: link("transport=websocket"),
    Rex: link("video=off", rexToken),
  };
  const names = Object.keys(links);
  const pages = await Promise.all(
    Object.entries(links).map(([name, link]) =>
      join(READERS.includes(name) ? readers : browser, name, link),
    ),
  );
  const [guide, ann] = pages as [Page, Page];
  await guide.waitForFunction(() => viewer.room.view?.participants.length === 6);
  await guide.evaluate(() => {
    for (const { id, name } of viewer.room.view?.participants ?? []) {
      if (name === "Mia" || name === "Rex")
        viewer.room.rule(id, name === "Mia" ? "muted" : "removed");
    }
    viewer.room.lock(true);
  });
  await pages.pop()?.close();
  const outside = await openPage(browser, `${servers.url(0)}/?call=none&video=off#token=none`);
  await ann.evaluate(() => viewer.throttle(6, 120));
  for (const [at, page] of pages.entries()) {
    if (READERS.includes(String(names[at]))) await probe(page);
    await page.evaluate(() => void setInterval(() => viewer.eye.turn(77, 0), 1300));
  }
  writeFileSync(`${folder}/load.toml`, LOAD);
  const load = once(
    servers.spawn("load", `bench load.toml --seed ${seed} --threads 2 --out load`),
    "exit",
  );
  await sleep(3000);
  await Promise.all(pages.map((page, at) => startNoting(page, String(names[at]))));
  await sleep(1000);

  const from = Date.now();
  const until = from + 2000 + SLOTS * APART_MS;
  const outsiders: History["outsiders"] = [];
  const knocking = (async () => {
    while (Date.now() < until) {
      const at = Date.now();
      const up = servers.ids.filter((id) => !servers.down.has(id));
      const entry = servers.url(Number(up[outsiders.length % up.length]));
      const token = outsiders.length % 3 ? shared : rexToken;
      outsiders.push([at, await outside.evaluate(knock, [entry, token] as const)]);
    }
  })();
  for (const [slot, step] of shuffled(steps).entries()) {
    await sleep(from + 2000 + slot * APART_MS + 500 * random() - Date.now());
    await step(pages);
  }
  await knocking;
  const windows = await Promise.all(pages.map((page) => page.evaluate(() => seen)));
  await end();
  await Promise.all([browser.close(), readers.close()]);
  const [loadExit] = await load;
  await servers.run("recording fetch hall");
  const history: History = {
    ...{ from, until, faults, speakers: ["Gus", "Ann"], windows, outsiders, loadExit },
    saved: [...publishers].map(savedBy),
    fetched: framesIn(readFileSync(`${folder}/hall.panorec`)),
    exported: await readExport(),
  };
  writeFileSync(`${folder}/history.json`, JSON.stringify(history));
  process.exitCode = audit(history) ? 0 : 1;
} finally {
  servers.stop();
  await Promise.all([browser.close(), readers.close()]);
}
