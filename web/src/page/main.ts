/**
 * The page that every relay serves: `/?call=NAME#token=TOKEN`.
 *
 * A token is best put after the `#`, which a browser sends to no server and so to no log.
 */

import { find } from "../dom";
import { ViewerElement } from "../index";
import { addDemoPanel } from "./demo";
import { askForName, keepName } from "./name";
import { followServer } from "./server";

const ATTRIBUTES = [
  "call",
  "call-title",
  "token",
  "transport",
  "delay",
  "details",
  "name",
  "guide",
  "video",
  "recording",
  "take",
  "at",
  "yaw",
  "pitch",
  "paused",
];

const settings = new URLSearchParams(`${location.search}&${location.hash.slice(1)}`);
// A new link that is pasted into this tab may differ only after the `#`.
window.onhashchange = () => location.reload();
if (settings.get("call")) watch();
else ask();

function watch(): void {
  const player = new ViewerElement();
  // A proxy may have put the relay under a path.
  player.setAttribute("relay", ".");
  for (const name of ATTRIBUTES) {
    const value = settings.get(name);
    if (value !== null) player.setAttribute(name, value);
  }
  if (settings.get("recording")) player.setAttribute("link", location.href);
  keepName(player);
  document.title = `${settings.get("call-title") ?? settings.get("call")} · panorelay`;
  player.addEventListener("status", () => player.focus(), { once: true });
  document.body.append(player);
  const demoPort = Number(settings.get("demo"));
  if (demoPort) addDemoPanel(player, demoPort);
  else if (!["name", "guide", "recording"].some((name) => player.hasAttribute(name)))
    askForName(player);
  followServer(player);
}

function ask(): void {
  const form = find<HTMLFormElement>(document, "form.entry");
  form.hidden = false;
  form.onsubmit = (event) => {
    event.preventDefault();
    const field = (name: string) => encodeURIComponent(String(new FormData(form).get(name)).trim());
    location.assign(`?call=${field("call")}#token=${field("token")}`);
  };
}
