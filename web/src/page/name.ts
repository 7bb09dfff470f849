/** The viewer's own name, which the page asks for once and remembers. */

import { find, instantiate } from "../dom";
import type { Status, ViewerElement } from "../index";
import { keep, kept } from "../storage";

const KEY = "panorelay:name";
/** The statuses in which others would see a name. Someone who knocks is shown to the guide. */
const LISTED: (Status | undefined)[] = ["waiting", "live", "reconnecting", "locked"];
const TURNED_AWAY: (Status | undefined)[] = ["denied", "removed"];

/** Gives the player the name from the last visit unless it has one, and stores each new one. */
export function keepName(player: ViewerElement): void {
  const name = kept("localStorage", KEY) ?? kept("sessionStorage", KEY);
  if (name !== null && !player.hasAttribute("name")) player.setAttribute("name", name);
  // A visit's page has only names to go by.
  if (player.hasAttribute("guide") && !player.getAttribute("name"))
    player.setAttribute("name", "Guide");
  player.addEventListener("name", (it) => keep("localStorage", KEY, (it as CustomEvent).detail));
}

/** Asks over the picture, so that nobody has to answer in order to watch. */
export function askForName(player: ViewerElement): void {
  const prompt = instantiate("ask-name");
  const input = find<HTMLInputElement>(prompt, "input");
  const answer = (name: string) => {
    // Whoever gives none is asked again in another tab.
    keep(name ? "localStorage" : "sessionStorage", KEY, name);
    if (name) player.viewer?.room.setName(name);
    prompt.remove();
    player.focus();
  };
  // It is no form, since a sandboxed frame may forbid those.
  find(prompt, ".primary").onclick = () => answer(input.value.trim());
  find(prompt, ".plain").onclick = () => answer("");
  input.onkeydown = ({ key, isComposing }) => {
    if (key === "Enter" && !isComposing) answer(input.value.trim());
  };
  player.addEventListener("name", () => prompt.remove());
  player.addEventListener("status", () => {
    if (LISTED.includes(player.viewer?.status)) prompt.hidden = false;
    if (TURNED_AWAY.includes(player.viewer?.status)) prompt.hidden = true;
  });
  player.append(prompt);
}
