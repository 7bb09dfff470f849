/** Another site's project, outside this checkout, that has installed the player's npm package. */

import { exec } from "node:child_process";
import { mkdtempSync, readFile, rmSync, writeFileSync } from "node:fs";
import { createServer, type Server } from "node:http";
import { tmpdir } from "node:os";
import { extname, join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { createServer as createVite } from "vite";
import { onTestFinished } from "vitest";

const WEB = fileURLToPath(new URL("../..", import.meta.url));
const TYPES: Record<string, string> = { ".html": "text/html", ".js": "text/javascript" };

function serverOf(folder: string): Server {
  return createServer(({ url = "/" }, answer) => {
    const path = join(folder, url === "/" ? "index.html" : url);
    const headers = { "content-type": TYPES[extname(path)] ?? "application/octet-stream" };
    readFile(path, (error, bytes) => answer.writeHead(error ? 404 : 200, headers).end(bytes));
  });
}

/** Makes one whose page has this `body`. Its settings and commands are those of the `guide`. */
export async function installPlayer(body: string, guide: string) {
  const root = mkdtempSync(join(tmpdir(), "panorelay-bundled-"));
  onTestFinished(() => rmSync(root, { recursive: true }));
  const env = { ...process.env, PATH: `${WEB}node_modules/.bin:${process.env.PATH}` };
  const run = (command: string) => promisify(exec)(`set -e\n${command}`, { cwd: root, env });
  const write = (name: string, text: string) => writeFileSync(join(root, name), text);
  const page = `<script type="module" src="./main.js"></script>${body}`;
  write("package.json", '{"name": "site", "type": "module"}');
  write("index.html", page);
  write("main.js", 'import { loadReplay } from "panorelay-viewer"; self.loadReplay = loadReplay;');
  await run(`npm pack --offline "${WEB}" && npm install --offline --no-audit ./*.tgz`);
  return {
    async builtByVite(): Promise<Server> {
      await run("vite build");
      return serverOf(join(root, "dist"));
    },
    async servedByVite(): Promise<Server> {
      write("vite.config.js", String(guide.match(/export default .*/)));
      const server = createServer();
      const settings = { middlewareMode: true, hmr: { server }, watch: null };
      const vite = await createVite({ root, server: settings });
      onTestFinished(() => vite.close());
      return server.on("request", vite.middlewares);
    },
    async builtByEsbuild(): Promise<Server> {
      await run(String(guide.match(/(?<=```sh\n)esbuild[^`]+/)));
      write("out/index.html", page);
      return serverOf(join(root, "out"));
    },
  };
}
