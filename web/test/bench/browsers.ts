/** Opens a page in one of the system's browsers, as a user would. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";

/** Without these, a new profile opens pages of its own in front of ours. */
const FIREFOX_PREFERENCES = {
  "browser.aboutwelcome.enabled": false,
  "browser.preonboarding.enabled": false,
  "browser.shell.checkDefaultBrowser": false,
  "browser.startup.homepage_override.mstone": "ignore",
  "datareporting.policy.dataSubmissionEnabled": false,
  "termsofuse.bypassNotification": true,
  "network.captive-portal-service.enabled": false,
  "network.connectivity-service.enabled": false,
  "network.dns.disabled": true,
};

const COMMANDS: Record<string, (profile: string) => string[]> = {
  chromium: (profile) => [
    process.env.CHROMIUM ?? "chromium",
    ...["--headless", "--no-sandbox", "--no-first-run", "--enable-unsafe-swiftshader"],
    ...["--no-proxy-server", "--disable-background-networking", "--disable-component-update"],
    `--user-data-dir=${profile}`,
  ],
  firefox: (profile) => [process.env.FIREFOX ?? "firefox-esr", "--no-remote", "--profile", profile],
};

/** Starts an X server, since Firefox and WebKit have no WebGL without one. Returns how to use it. */
export async function startDisplay() {
  const server = spawn("Xvfb", [
    "-displayfd",
    "1",
    "-nolisten",
    "unix",
    "-screen",
    "0",
    "800x600x24",
  ]);
  const [number] = await once(server.stdout, "data");
  return { env: { ...process.env, DISPLAY: `:${Number(number)}` }, stop: () => server.kill() };
}

/** `runner` is the command that starts the browser, if any. */
export async function openBrowser(name: string, url: string, runner: string[]) {
  const commandOf = COMMANDS[name];
  if (!commandOf) throw new Error(`the browser must be one of: ${Object.keys(COMMANDS)}`);
  const profile = await mkdtemp(join(tmpdir(), "panorelay-browser-"));
  const preferences = Object.entries(FIREFOX_PREFERENCES).map(
    ([key, value]) => `user_pref("${key}", ${JSON.stringify(value)});\n`,
  );
  await writeFile(join(profile, "user.js"), preferences);
  const display = name === "chromium" ? undefined : await startDisplay();
  const [command = "", ...args] = [...runner, ...commandOf(profile), url];
  const child = spawn(command, args, { env: display?.env, stdio: "ignore" });
  const exited = once(child, "exit");
  const close = async () => {
    child.kill();
    await exited;
    display?.stop();
    await rm(profile, { recursive: true, maxRetries: 10 });
  };
  return { exited, close };
}
