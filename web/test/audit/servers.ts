/** Relays and ingests as processes, and the ways in which they fail. Needs its own network namespace. */

import { type ChildProcess, execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { openSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { Readable } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

const BINARY = String(process.env.PANORELAY);
/** A `deaf` relay can only send, and a `dumb` one only receive. Only clients reach one that is `apart`. */
export const FAULTS = [
  "kill",
  "pause",
  "isolate",
  "deaf",
  "dumb",
  "apart",
  "wipe",
  "drain",
] as const;
export type FaultKind = (typeof FAULTS)[number];

const nft = (rules: string) => execFileSync("nft", [rules]);

/** Loses every packet to (`dport`) or from (`sport`) some ports, until `mend`. */
function cut(ports: number[], ways = ["dport", "sport"]): void {
  nft(ways.map((way) => `add rule ip lab in th ${way} { ${ports} } drop`).join("; "));
}

const mend = () => nft("flush chain ip lab in");

async function firstLine(child: ChildProcess): Promise<string> {
  return String(await once(createInterface(child.stdout as Readable), "line"));
}

export class Servers {
  private readonly children: ChildProcess[] = [];
  private readonly relays: ChildProcess[] = [];
  private readonly members: string[] = [];
  readonly ids = [0, 1, 2, 3];
  /** The relays that are failing now. */
  readonly down = new Set<number>();
  private readonly env: NodeJS.ProcessEnv;

  constructor(readonly folder: string) {
    execFileSync("ip", ["link", "set", "lo", "up"]);
    nft("add table ip lab; add chain ip lab in { type filter hook input priority 0; }");
    writeFileSync(join(folder, "keys"), execFileSync(BINARY, ["key"]));
    writeFileSync(join(folder, "members"), "");
    execFileSync(BINARY, ["catalog", "init", "--catalog", join(folder, "catalog")]);
    this.env = {
      ...process.env,
      PANORELAY_RELAY: this.ids.map((id) => `127.0.0.1:${this.ports(id)[0]}`).join(),
      PANORELAY_TOKEN: this.token("*", "--right publish,watch,administer"),
    };
  }

  /** The shard's, the recorder's, and HTTP. */
  ports(id: number): [number, number, number] {
    return [5000 + 10 * id, 5001 + 10 * id, 8000 + id];
  }

  url(id: number): string {
    return `http://127.0.0.1:${this.ports(id)[2]}`;
  }

  token(call: string, flags: string): string {
    const args = `token --keys keys --call ${call} ${flags}`.split(" ");
    return String(execFileSync(BINARY, args, { cwd: this.folder })).trim();
  }

  /** Starts a command, whose log is added to `NAME.log`. */
  spawn(name: string, command: string, program = BINARY): ChildProcess {
    const log = openSync(join(this.folder, `${name}.log`), "a");
    const isServer = /^(relay|ingest) /.test(command);
    const child = spawn(program, command.split(" "), {
      cwd: this.folder,
      env: isServer ? process.env : this.env,
      stdio: ["ignore", isServer ? "pipe" : log, log],
    });
    this.children.push(child);
    return child;
  }

  async run(command: string, program = BINARY): Promise<Buffer> {
    const options = { cwd: this.folder, env: this.env, maxBuffer: 2 ** 30 };
    const args = command.split(" ");
    return (await promisify(execFile)(program, args, { ...options, encoding: "buffer" })).stdout;
  }

  async startRelay(id: number): Promise<void> {
    const [port, , http] = this.ports(id);
    const place = `--id ${id} --port ${port} --http-port ${http} --recordings disk${id}`;
    const flags = `${place} --threads 1 --members members --catalog catalog --keys keys`;
    this.relays[id] = this.spawn(`relay${id}`, `relay ${flags}`);
    this.members[id] = await firstLine(this.relays[id]);
    writeFileSync(join(this.folder, "list"), this.members.filter(Boolean).join("\n"));
    renameSync(join(this.folder, "list"), join(this.folder, "members"));
  }

  async startIngest(name: string, flags: string) {
    const ports = "--rtmp-port 0 --rtmps-port 0 --srt-port 0 --http-port 0";
    const relays = `--keys keys --relay ${this.env.PANORELAY_RELAY}`;
    const child = this.spawn(name, `ingest ${relays} ${ports} ${flags}`);
    const at: Record<string, number> = JSON.parse(await firstLine(child));
    const headers = { Authorization: `Bearer ${this.env.PANORELAY_TOKEN}` };
    const status = () => fetch(`http://127.0.0.1:${at.http}/status`, { headers });
    return { child, at, status };
  }

  /** Fails a relay for a while. One that is killed is silent: the kernel's refusals are lost too. */
  async fail(id: number, kind: FaultKind, forMs: number): Promise<void> {
    const relay = this.relays[id] as ChildProcess;
    const ends = ["kill", "wipe", "drain"].includes(kind) && once(relay, "exit");
    this.down.add(id);
    if (kind === "deaf" || kind === "dumb") {
      cut(this.ports(id), [kind === "deaf" ? "dport" : "sport"]);
    } else if (kind === "apart") {
      const [own, all] = [this.ports(id), this.ids.flatMap((it) => this.ports(it))];
      nft(`add rule ip lab in udp sport { ${own} } udp dport { ${all} } drop`);
      nft(`add rule ip lab in udp dport { ${own} } udp sport { ${all} } drop`);
    } else if (kind === "pause") relay.kill("SIGSTOP");
    else if (kind === "drain") relay.kill("SIGTERM");
    else cut(this.ports(id));
    if (kind === "kill" || kind === "wipe") relay.kill("SIGKILL");
    await Promise.all([sleep(forMs), ends]);
    if (kind === "wipe") rmSync(join(this.folder, `disk${id}`), { recursive: true });
    mend();
    if (ends) await this.startRelay(id);
    else relay.kill("SIGCONT");
    this.down.delete(id);
  }

  /** The two relays that a call's camera now saves to, its ingest relay first. */
  async homes(call: string): Promise<number[]> {
    const { takes } = JSON.parse(String(await this.run(`recording list ${call} --json`)));
    return takes.at(-1).account.manifest.pair.relays;
  }

  stop(): void {
    for (const child of this.children) child.kill("SIGKILL");
  }
}
