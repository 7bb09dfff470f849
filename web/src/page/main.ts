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
  for (const name of ["call", "token", "transport", "delay", "details"]) {
    const value = settings.get(name);
    if (value !== null) player.setAttribute(name, value);
  }
  document.title = `${settings.get("call")} · panorelay`;
  document.body.append(player);
  player.focus();
  const demoPort = Number(settings.get("demo"));
  if (demoPort) addDemoPanel(player, demoPort);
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
