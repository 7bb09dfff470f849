/** What `make page` leaves in `dist/` for other sites. */

import { spawnSync } from "node:child_process";
import { readdirSync, readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { gzipSync } from "node:zlib";
import { expect, test } from "vitest";

const DIST = new URL("../dist/", import.meta.url);

function gzippedBytes(): number {
  const files = readdirSync(DIST).filter((name) => /^panorelay.*\.(js|wasm)$/.test(name));
  expect(files).toEqual(expect.arrayContaining(["panorelay.js", "panorelay.wasm"]));
  expect(readFileSync(new URL("panorelay.js", DIST), "utf8")).not.toMatch(/^import/);
  const sizes = files.map((name) => gzipSync(readFileSync(new URL(name, DIST))).length);
  return sizes.reduce((sum, size) => sum + size);
}

test("the player is at most 200 kB gzipped", () => {
  expect(gzippedBytes()).toBeLessThanOrEqual(200_000);
});

test("a server that renders pages can import the player", () => {
  const script = `import "${new URL("panorelay.js", DIST)}"`;
  const { stderr, status } = spawnSync("node", ["--input-type=module", "-e", script], {
    encoding: "utf8",
  });
  expect([stderr, status]).toEqual(["", 0]);
});

test("a strict TypeScript project that imports the player gets its types", () => {
  const cwd = fileURLToPath(new URL("..", import.meta.url));
  const { stdout, status } = spawnSync("npx", ["tsc", "-p", "test/site"], {
    cwd,
    encoding: "utf8",
  });
  expect([stdout, status]).toEqual(["", 0]);
}, 60_000);
