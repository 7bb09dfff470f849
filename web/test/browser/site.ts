/** `panorelay serve` on one host, and a camera and a browser on another: two network namespaces. */

import { type ChildProcess, execFileSync, type SpawnOptions, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Browser, Page } from "playwright-core";
import { FAKE_MICROPHONE, launch, openPage, Program } from "./harness";

/** A network namespace, which needs no privilege and lasts as long as this process. */
class Host {
  private constructor(readonly holder: ChildProcess) {}

  /** With `beside`, it is in the same user namespace, so that the two can be linked. */
  static async create(beside?: Host): Promise<Host> {
    const unshare = beside ? [...beside.enter, "unshare", "-n"] : ["unshare", "-rn"];
    const [command = "", ...rest] = [
      ...unshare,
      "sh",
      "-c",
      "ip link set lo up && echo && exec cat",
    ];
    const holder = spawn(command, rest, { stdio: ["pipe", "pipe", "inherit"] });
    await once(holder.stdout, "data");
    return new Host(holder);
  }

  /** What to put before a command. */
  get enter(): string[] {
    return ["nsenter", "-t", String(this.holder.pid), "-U", "-n", "--preserve-credentials"];
  }

  /** Starts a browser here, by a script that it puts in `folder`. */
  launch(folder: string, flags: string[] = []): Promise<Browser> {
    const path = join(folder, `chromium-${this.holder.pid}`);
    const wrap = (chromium: string) => {
      writeFileSync(path, `#!/bin/sh\nexec ${this.enter.join(" ")} ${chromium} "$@"\n`, {
        mode: 0o755,
      });
      return path;
    };
    return launch(wrap, [...FAKE_MICROPHONE, ...flags]);
  }

  run(script: string): void {
    execFileSync("nsenter", [...this.enter.slice(1), "sh", "-ec", script]);
  }
}

/** Two linked hosts, with a browser on the second. */
export class Lan {
  protected constructor(
    readonly hosts: { server: Host; client: Host },
    readonly folder: string,
    readonly browser: Browser,
  ) {}

  /** Starts one whose browser has these flags too. */
  static async connect(flags: string[] = []): Promise<Lan> {
    const server = await Host.create();
    const client = await Host.create(server);
    server.run(`ip link add lan type veth peer name lan netns ${client.holder.pid}`);
    // Chromium fails its requests when a link changes, as by getting its carrier or an IPv6 address.
    const up = "ip link set lan addrgenmode none; ip link set lan up";
    client.run(`${up}; ip addr add 192.168.50.2/24 dev lan`);
    server.run(`${up}; ip addr add 192.168.50.1/24 dev lan; ip route add default via 192.168.50.2`);
    client.run("until ip link show lan | grep -q 'state UP'; do sleep 0.1; done");

    const folder = mkdtempSync(join(tmpdir(), "panorelay-site-"));
    return new Lan({ server, client }, folder, await client.launch(folder, flags));
  }

  /** Starts `panorelay` on one of the hosts. */
  run(host: "server" | "client", args: string[], env?: Record<string, string>): Program {
    const runner = Program.runner;
    Program.runner = this.hosts[host].enter;
    const program = new Program(args, env);
    Program.runner = runner;
    return program;
  }

  /** Opens a link, as someone does who has accepted the self-signed certificate. */
  open(link: string, viewport?: { width: number; height: number }): Promise<Page> {
    return openPage(this.browser, link, { ignoreHTTPSErrors: true, viewport });
  }

  async stop(): Promise<void> {
    await this.browser.close();
    for (const host of Object.values(this.hosts)) host.holder.kill();
    rmSync(this.folder, { recursive: true });
  }
}

export class Site extends Lan {
  server: Program;
  private readonly cameras: ChildProcess[] = [];

  constructor(
    { hosts, folder, browser }: Lan,
    private readonly args: readonly string[],
  ) {
    super(hosts, folder, browser);
    this.server = this.startServer();
  }

  static async start(...args: string[]): Promise<Site> {
    return new Site(await Lan.connect(), args);
  }

  /** Starts the server, with what it has stored if it has run before. */
  startServer(): Program {
    this.server = this.run("server", ["serve", "--data", join(this.folder, "data"), ...this.args]);
    return this.server;
  }

  async ownerLink(): Promise<string> {
    return String((await this.server.printed(/Ctrl-C/)).match(/https:\S+/));
  }

  /** Opens the link that the server printed, and makes a recorded call there. */
  async makeCall(title: string): Promise<Page> {
    const owner = await this.open(await this.ownerLink(), { width: 1200, height: 800 });
    await owner.getByLabel("Title").fill(title);
    await owner.getByRole("button", { name: "New call" }).click();
    await owner.getByRole("heading", { name: title }).waitFor();
    return owner;
  }

  /** Starts ffmpeg as a camera, with what the owner's page says to enter for a protocol. */
  async push(owner: Page, protocol: string, source: string, options: SpawnOptions = {}) {
    await owner.getByText(protocol, { exact: true }).click();
    const [url, key] = await owner.locator(".field code").allTextContents();
    const target = protocol === "SRT" ? `mpegts -pes_payload_size 0 ${url}` : `flv ${url}/${key}`;
    const command = `ffmpeg -v error -nostdin ${source} -flush_packets 1 -f ${target}`.split(" ");
    const camera = spawn("nsenter", [...this.hosts.client.enter.slice(1), ...command], options);
    this.cameras.push(camera);
    return camera;
  }

  /** A command that runs on the host of the cameras and the browser. */
  onClient(command: string[]): string[] {
    return [...this.hosts.client.enter, ...command];
  }

  override async stop(): Promise<void> {
    for (const camera of this.cameras) camera.kill("SIGKILL");
    await this.server.stop();
    await super.stop();
  }
}

/** The address of the link on a page that has this text. */
export async function linkOf(page: Page, name: string): Promise<string> {
  return String(await page.getByRole("link", { name, exact: true }).getAttribute("href"));
}
