/** What a viewer needs before it can dial: its relay's address, its workers and its WebAssembly. */

import { Blocked, onForbiddenOrigin, policyLacks, trusted, UNTRUSTED } from "./policy";

/** The Rust viewer, which lies beside this script. */
const WASM_URL = new URL("../generated/panorelay.wasm?no-inline", import.meta.url);
/** The one that also plays recordings. */
export const REPLAY_WASM_URL = new URL("../generated/replay.wasm?no-inline", import.meta.url);
/** If it cannot be loaded, that is tried again after this long. */
const RELOAD_MS = 2000;

/** A worker is ended this long after its viewer, so that it can tell the relay. */
const FAREWELL_MS = 500;

/** The folder that holds the relay's pages, which a proxy may have put under a path. */
export function relayUrl(given: string, page: string): URL {
  const notAnAddress = new Blocked(`The relay "${given}" is not an http or https address.`);
  let url: URL;
  try {
    url = new URL(given, page);
  } catch {
    throw notAnAddress;
  }
  if (!/^https?:$/.test(url.protocol)) throw notAnAddress;
  const isLoopback = /^(127\.[\d.]+|\[::1\]|(.+\.)?localhost)$/.test(url.hostname);
  if (page.startsWith("https:") && url.protocol === "http:" && !isLoopback) {
    throw new Blocked(`This page is on https, so the relay ${url.origin} must be too.`);
  }
  if (!/(\/|\.html)$/.test(url.pathname)) url.pathname += "/";
  return new URL(".", url);
}

/** Runs a script until `signal` aborts. `onBlocked` is told why if it does not start after all. */
export function startWorker(
  source: string,
  signal: AbortSignal,
  onBlocked: (cause: string) => void,
): Worker {
  // A worker's script must be of the page's own origin, as a blob is.
  const url = URL.createObjectURL(new Blob([source], { type: "text/javascript" }));
  const forbidden = policyLacks("blob:", "worker-src");
  signal.addEventListener("abort", () => URL.revokeObjectURL(url));
  try {
    const worker = new Worker(trusted().createScriptURL(url));
    // An exception in a running worker has a message, and a failure to load has none.
    worker.onerror = ({ message }) => void (message || onBlocked(forbidden));
    signal.addEventListener("abort", () => setTimeout(() => worker.terminate(), FAREWELL_MS));
    return worker;
  } catch (error) {
    throw new Blocked(error instanceof TypeError ? UNTRUSTED : forbidden);
  }
}

/**
 * Loads the Rust viewer, and tries again until it has or `signal` aborts. `onFailure` is given the
 * cause of each failure, unless that is the network.
 */
export async function loadModule(
  signal: AbortSignal,
  onFailure: (cause: string | undefined) => void,
  url = WASM_URL,
): Promise<WebAssembly.Module | undefined> {
  let forbidden: string | undefined;
  onForbiddenOrigin((origin) => {
    if (origin === url.origin) forbidden = policyLacks(origin, "connect-src");
  }, signal);
  while (!signal.aborted) {
    try {
      return await loadOnce(url);
    } catch (error) {
      console.warn("panorelay: cannot load", url.href, error);
      // A violation is reported only after its request has failed.
      await new Promise((resolve) => setTimeout(resolve, RELOAD_MS));
      onFailure(error instanceof Blocked ? error.message : forbidden);
    }
  }
  return undefined;
}

/** What this page has loaded, by its address. The relay that it came from may not outlive the page. */
const modules = new Map<string, WebAssembly.Module>();

/** Makes one try at loading a Rust viewer, unless the page has it. */
export async function loadOnce({ href }: URL): Promise<WebAssembly.Module> {
  const module = modules.get(href) ?? (await compile(await fetch(href)));
  modules.set(href, module);
  return module;
}

async function compile(answer: Response): Promise<WebAssembly.Module> {
  if (answer.status >= 500) throw new Error(`status ${answer.status}`);
  const bytes = await answer.arrayBuffer();
  if (!WebAssembly.validate(bytes)) {
    throw new Blocked(`The player's file ${answer.url} is missing or damaged.`);
  }
  return WebAssembly.compile(bytes).catch(() => {
    throw new Blocked(policyLacks("'wasm-unsafe-eval'", "script-src"));
  });
}
