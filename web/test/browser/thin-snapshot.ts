/**
 * Measures what a snapshot costs the live picture behind a real bottleneck: `make measure-snapshot`.
 * It needs a network namespace of its own. Its arguments are for `publish`.
 */

import { execFileSync } from "node:child_process";
import { Cluster, launch, openPage, settled } from "./harness";

const shell = (script: string) => execFileSync("sh", ["-ec", script], { encoding: "utf8" });
const udpPorts = () =>
  shell("ss -Huan").match(/(?<=^\S+ +\d+ +\d+ +\S+:)\d+/gm) ?? ([] as string[]);

/** Runs in the page: what the picture is like for so long, or for as long as a snapshot takes. */
async function watch(forMs?: number): Promise<string> {
  const frames = new Map<number, { atMs: number; tiles: number }>();
  viewer.on("draw", ({ frame }) => {
    frames.set(frame, { atMs: performance.now(), tiles: viewer.levels.size });
  });
  const startMs = performance.now();
  await (forMs ? new Promise((resolve) => setTimeout(resolve, forMs)) : viewer.snapshot());
  const [shown, seconds] = [[...frames.values()], (performance.now() - startMs) / 1000];
  const gaps = shown.map((it, index) => it.atMs - (shown[index - 1] ?? it).atMs);
  const tiles = shown.reduce((sum, it) => sum + it.tiles, 0) / shown.length;
  return [
    `${seconds.toFixed(1)} s`,
    `${(shown.length / seconds).toFixed(1)} frames/s`,
    `longest gap ${Math.round(Math.max(...gaps))} ms`,
    `${tiles.toFixed(1)} tiles above the base`,
  ].join(", ");
}

shell("ip link set lo up mtu 1500 gso_max_segs 1");
const [cluster, browser] = await Promise.all([Cluster.start(), launch()]);
try {
  await cluster.publish("hall", ...process.argv.slice(2)).printed(/Live through relays/);
  const known = udpPorts();
  const page = await openPage(browser, cluster.link("hall"), {
    viewport: { width: 640, height: 360 },
  });
  await page.evaluate(() => Object.assign(viewer.fixedLimits, { pixelsPerDeg: 0 }));
  await settled(page);
  shell(
    "tc qdisc add dev lo root handle 1: htb; tc class add dev lo parent 1: classid 1:1 htb rate 1gbit",
  );
  for (const port of udpPorts().filter((it) => !known.includes(it))) {
    shell(
      `tc filter add dev lo parent 1: protocol ip u32 match ip dport ${port} 0xffff flowid 1:1`,
    );
  }
  for (const mbps of [10, 3, 1.5]) {
    shell(`tc qdisc replace dev lo parent 1:1 tbf rate ${mbps}mbit burst 3000 latency 200ms`);
    await page.waitForTimeout(5000);
    console.log(`${mbps} Mbit/s, before:`, await page.evaluate(watch, 6000));
    console.log(`${mbps} Mbit/s, during:`, await page.evaluate(watch, undefined));
  }
} finally {
  await Promise.all([browser.close(), cluster.stop()]);
}
