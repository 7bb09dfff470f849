/**
 * The page that every relay serves: `/?call=NAME#token=TOKEN`.
 *
 * A token is best put after the `#`, which a browser sends to no server and so to no log.
 */

import { ViewerElement } from "../index";
import { addDemoPanel } from "./demo";

const settings = new URLSearchParams(`${location.search}&${location.hash.slice(1)}`);
if (settings.get("call")) watch();
else ask();

function watch(): void {
  const player = new ViewerElement();
  for (const name of ["call", "token", "transport", "delay", "details", "name", "guide", "video"]) {
    const value = settings.get(name);
    if (value !== null) player.setAttribute(name, value);
  }
  if (!player.hasAttribute("name")) player.setAttribute("name", remembered("name") ?? "");
  player.addEventListener("name", (event) => remember("name", (event as CustomEvent).detail));
  // A relay keeps out a viewer whom a token names. With a link that many share, only the page can.
  const [removed, token] = [`removed:${settings.get("call")}`, settings.get("token")?.slice(-16)];
  if (token && remembered(removed) === token) player.removeAttribute("token");
  player.addEventListener("status", (event) => {
    if ((event as CustomEvent).detail === "removed" && token) remember(removed, token);
  });
  document.title = `${settings.get("call")} · panorelay`;
  document.body.append(player);
  player.focus();
  const demoPort = Number(settings.get("demo"));
  if (demoPort) addDemoPanel(player, demoPort);
}

// A browser may refuse storage altogether, and the page works without it.
function remembered(key: string): string | null {
  try {
    return localStorage.getItem(`panorelay:${key}`);
  } catch {
    return null;
  }
}

function remember(key: string, value: string): void {
  try {
    localStorage.setItem(`panorelay:${key}`, value);
  } catch {}
}

function ask(): void {
  const form = document.querySelector("form");
  if (!form) return;
  form.hidden = false;
  form.onsubmit = (event) => {
    event.preventDefault();
    const field = (name: string) => encodeURIComponent(String(new FormData(form).get(name)).trim());
    location.assign(`?call=${field("call")}#token=${field("token")}`);
  };
}
