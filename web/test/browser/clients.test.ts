/** Clients that others' generators make from the OpenAPI document, with their default settings. */

import { execFile } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { afterAll, beforeAll, expect, test } from "vitest";
import { Program } from "./harness";
import { Site } from "./site";

const ROOT = fileURLToPath(new URL("../../..", import.meta.url));
const TOOLS = join(ROOT, "target/tools/clients");

interface Exchange {
  operation: string;
  body: unknown;
  status: number;
  answer: unknown;
}

let site: Site;
let exchanges: Exchange[];

/** Runs a command beside the cameras, and gives its output. If it fails, the error has that too. */
async function run(...command: string[]): Promise<string> {
  const [program = "", ...rest] = site.onClient(command);
  const env = {
    ...process.env,
    PATH: `${TOOLS}/bin:${TOOLS}/node_modules/.bin:${process.env.PATH}`,
  };
  const { stdout } = await promisify(execFile)(program, rest, { cwd: site.folder, env }).catch(
    (error) => Promise.reject(new Error(`${error.message}\n${error.stdout}`)),
  );
  return stdout;
}

beforeAll(async () => {
  await promisify(execFile)(join(ROOT, "scripts/client_generators.sh"));
  site = await Site.start("--keep-size");
  const { origin, hash } = new URL(await site.ownerLink());
  const keys = join(site.folder, "data/keys");
  const signer = new Program(["token", "--keys", keys, "--call", "*", "--right", "monitor"]);
  const monitor = (await signer.printed(/\n/)).trim();
  await run("curl", "-skO", `${origin}/api/openapi.json`);
  const generate = "generate --path openapi.json --meta none --output-path generated";
  await run("openapi-python-client", ...generate.split(" "), "--fail-on-warning");
  const tour = join(ROOT, "web/test/clients/tour.py");
  exchanges = JSON.parse(await run("python", tour, origin, hash.slice(7), monitor));
}, 600_000);
afterAll(() => site?.stop());

test("a Python client calls every route, and knows every field of every answer and event", () => {
  const { paths } = JSON.parse(readFileSync(join(site.folder, "openapi.json"), "utf8"));
  const routes = Object.values<Record<string, { operationId: string }>>(paths);
  const documented = routes.flatMap((it) => Object.values(it)).map((it) => it.operationId);
  const called = exchanges.filter((it) => it.status < 300).map((it) => it.operation);
  expect(new Set(called)).toEqual(new Set(documented));
});

test("TypeScript's types take those same requests and answers, to the last field", async () => {
  await run("openapi-typescript", "openapi.json", "-o", "api.ts");
  const json = '["content"]["application/json"]';
  const lines = exchanges.flatMap(({ operation, body, status, answer }) => {
    const type = `operations["${operation}"]`;
    const key = status < 300 ? status : '"4XX"';
    return [
      body && `(${JSON.stringify(body)}) satisfies NonNullable<${type}["requestBody"]>${json};`,
      answer && `(${JSON.stringify(answer)}) satisfies ${type}["responses"][${key}]${json};`,
    ].filter(Boolean);
  });
  const program = [
    'import type { components, operations } from "./api";',
    'export const problem = (call: components["schemas"]["Call"]) => call.camera?.problem?.trim();',
    'export const seconds = (event: components["schemas"]["Event"]) =>',
    '  event.type === "call.ended" ? event.usage.live_seconds : 0;',
    ...lines,
  ];
  writeFileSync(join(site.folder, "program.ts"), program.join("\n"));
  expect(await run("tsc", "--strict", "--noEmit", "program.ts")).toBe("");
});
