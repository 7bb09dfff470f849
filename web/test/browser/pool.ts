/** Two relays, a front and two tilers, on the loopback of a browser's host. */

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { expect } from "vitest";
import type { Call, Recording } from "../../src/owner/api";
import { PATIENCE_MS, type Program } from "./harness";
import type { Lan } from "./site";

const ORIGIN = "http://127.0.0.1:8000";
const RELAYS = "127.0.0.1:5000,127.0.0.1:5010";
const TILERS = [8091, 8092];
const CALL = "hall";
const PATIENT = { timeout: PATIENCE_MS };

export class Pool {
  private readonly programs: Program[] = [];
  /** By their HTTP ports. */
  private readonly ingests = new Map<number, Program>();
  private token = "";
  /** Only the browser is on their host, so it makes the requests. */
  private page: Page | undefined;

  constructor(readonly lan: Lan) {}

  /** Starts them all, and makes a recorded call. */
  async start(): Promise<Call> {
    writeFileSync(this.path("keys"), await this.run("key").printed(/\n/));
    writeFileSync(this.path("members"), "");
    await this.run("catalog init --catalog @catalog").ended();
    const rights = "publish,guide,administer,monitor";
    this.token = (
      await this.run(`token --keys @keys --call * --right ${rights}`).printed(/\n/)
    ).trim();
    const shared = "--keys @keys --catalog @catalog";
    const members = [0, 1].map(async (id) => {
      const place = `--id ${id} --port ${5000 + 10 * id} --http-port ${8000 + id}`;
      const relay = this.run(
        `relay ${shared} ${place} --threads 1 --members @members --recordings @disk${id}`,
      );
      return String((await relay.printed(/^\{.*\n/m)).match(/^\{.*/m));
    });
    writeFileSync(this.path("members"), (await Promise.all(members)).join("\n"));

    const ingest = (port: number, flags: string) => {
      const own = `--http-port ${port} --spool @spool${port}`;
      this.ingests.set(
        port,
        this.run(`ingest ${shared} --relay ${RELAYS} --keep-size ${own} ${flags}`),
      );
      return this.ingests.get(port)?.printed(/^\{/m);
    };
    const anywhere = "--rtmp-port 0 --rtmps-port 0 --srt-port 0";
    await Promise.all(TILERS.map((port) => ingest(port, `--cores 2 ${anywhere}`)));
    this.page = await this.lan.open(`${ORIGIN}/health`);
    const whipUrl = async () => (await this.api<Call>("GET", `calls/${CALL}`)).whip_url;
    await this.api("POST", "calls", { name: CALL, record: true });
    await expect.poll(whipUrl, PATIENT).toBeTruthy();
    // Cameras are given the address of the ingest that started last.
    await ingest(8090, "--cores 0");
    await expect.poll(async () => (await this.status(8090)).peers_free_cores, PATIENT).toBe(4);
    await expect.poll(whipUrl, PATIENT).toBe("https://127.0.0.1:1936/whip");
    return this.api("GET", `calls/${CALL}`);
  }

  /** Loses all of the camera's media until something has happened. */
  async cutMedia(until: () => Promise<void>): Promise<void> {
    const chain = "add table ip lab; add chain ip lab in { type filter hook input priority 0; }";
    this.lan.hosts.client.run(`nft '${chain}; add rule ip lab in udp dport 9000 drop'`);
    await until();
    this.lan.hosts.client.run("nft delete table ip lab");
  }

  async killTiler(): Promise<void> {
    for (const port of TILERS) {
      if ((await this.status(port)).calls[CALL]?.state !== "live") continue;
      await this.ingests.get(port)?.stop("SIGKILL");
      this.ingests.delete(port);
      return;
    }
    throw new Error("no tiler has the call");
  }

  /** Ends the call, and returns the file of its one recording. */
  async export(): Promise<string> {
    await this.api("POST", `calls/${CALL}/close`);
    // Nothing but the API's word is awaited, so the export shows whether that was true.
    const list = () => this.api<{ recordings: Recording[] }>("GET", "recordings");
    await expect.poll(list, PATIENT).toMatchObject({ recordings: [{ whole: true }] });
    const env = { PANORELAY_RELAY: RELAYS, PANORELAY_TOKEN: this.token };
    await this.run(`recording export ${CALL} --out @call.mp4`, env).ended();
    // A drain fails if anything is left unsaved, and must find nothing to add. The front goes first.
    // A recording that was whole while live is not so between its camera's end and its spool's.
    const exported = (await list()).recordings.map(({ seconds }) => ({ whole: true, seconds }));
    for (const ingest of [...this.ingests.values()].reverse()) {
      ingest.signal("SIGTERM");
      await ingest.ended();
    }
    expect((await list()).recordings).toMatchObject(exported);
    return this.path("call.mp4");
  }

  async stop(): Promise<void> {
    await Promise.all(this.programs.map((it) => it.stop("SIGKILL")));
    await this.lan.stop();
  }

  private path(name: string): string {
    return join(this.lan.folder, name);
  }

  /** Starts a command, in which `@` stands for the folder. */
  private run(command: string, env?: Record<string, string>): Program {
    const args = command.split(" ").map((it) => (it.startsWith("@") ? this.path(it.slice(1)) : it));
    const program = this.lan.run("client", args, env);
    this.programs.push(program);
    return program;
  }

  private status(port: number) {
    type Status = { peers_free_cores: number; calls: Record<string, { state: string }> };
    return this.ask<Status>(`http://127.0.0.1:${port}`, "GET", "status");
  }

  private api<Answer>(method: string, path: string, body?: object): Promise<Answer> {
    return this.ask(ORIGIN, method, `api/${path}`, body);
  }

  private async ask<Answer>(origin: string, method: string, path: string, body?: object) {
    const page = this.page as Page;
    if (!page.url().startsWith(origin)) await page.goto(`${origin}/health`);
    const headers = { Authorization: `Bearer ${this.token}`, "Content-Type": "application/json" };
    const request = { path, method, headers, body: body && JSON.stringify(body) };
    const text = await page.evaluate(async (it) => (await fetch(it.path, it)).text(), request);
    return (text && JSON.parse(text)) as Answer;
  }
}
