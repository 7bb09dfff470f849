/** `panorelay bench --viewer`, which the figures for browsers come from. */

import { execFileSync, spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { gunzipSync } from "node:zlib";
import { expect, onTestFinished, test } from "vitest";
import { Program } from "./harness";

const SCENARIO = `name = "small"
duration_s = 25
cluster = { relays = 2, threads = 1 }
[[calls]]
viewers = 1
camera = { footage = "small" }
audience = [{ link = { mbps = 5, rtt_ms = 100 } }]`;

const hasTun = spawnSync("unshare", ["-rn", "ip", "tuntap", "add", "mode", "tun"]).status === 0;

test.skipIf(!hasTun)("the bench judges the turns of a browser behind a shaped link", async () => {
  const folder = mkdtempSync(join(tmpdir(), "panorelay-"));
  onTestFinished(() => rmSync(folder, { recursive: true }));
  const [scenario, footage] = [join(folder, "small.toml"), ["--footage", folder]];
  writeFileSync(scenario, SCENARIO);
  const clip = join(folder, "clip.y4m");
  execFileSync("ffmpeg", ["-v", "error", "-f", "lavfi", "-i", "testsrc2=s=768x384:r=5:d=1", clip]);
  await new Program(["footage", "prepare", "small", clip, ...footage]).printed(/top .* dB/);
  await new Program(["footage", "rivals", scenario, "--only", "h264", ...footage]).printed(
    /small, h264/,
  );

  Program.runner = ["unshare", "-rn", "sh", "-c", 'ip link set lo up && exec "$0" "$@"'];
  const viewer = ["--viewer", "npm --silent run viewer"];
  const bench = new Program(["bench", scenario, ...footage, ...viewer, "--out", folder]);
  await bench.printed(/the report is/);
  const read = (path: string) => readFileSync(join(folder, path));
  const { turns, violations } = JSON.parse(String(read("report.json")));
  const { shown } = JSON.parse(String(gunzipSync(read("history/viewers/0.json.gz"))));
  expect(violations).toMatchObject({ sphere: 0, mixed: 0, order: 0, corrupt: 0 });
  expect(Math.min(turns.all.count, shown.length)).toBeGreaterThan(0);
});
