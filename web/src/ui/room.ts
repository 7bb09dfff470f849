/** The player's buttons and messages for taking part in the call. */

import { askIn, find, setText } from "../dom";
import { canSpeak, explainFailure } from "../room/microphone";
import type { Room } from "../room/room";
import type { RoomView } from "../room/types";
import { gaze } from "../sphere";
import { worded } from "../strings";
import type { Viewer } from "../viewer";
import { describeUplink } from "./details";
import { bindPointing, pointIn, showMap, showPointers, showTalking } from "./map";
import { bindPeople, labelOf } from "./people";
import type { Toast } from "./toast";

/** How often the list shows who is talking. */
const TALKING_INTERVAL_MS = 150;
const CUTS = {
  microphone: "The connection broke, so your microphone is off. Turn it on again to be heard.",
  hand: "The connection broke, so your hand is down.",
};

/** Brings the markup of `room.html` to life. `onName` is called when the user changes their name. */
export function bindRoom(
  player: HTMLElement,
  viewer: Viewer,
  toast: Toast,
  onName: (name: string) => void,
): void {
  const [{ room }, panel] = [viewer, find(player, ".people")];
  bindButtons(player, viewer, toast);
  bindPointer(player, viewer, toast);
  bindName(find(panel, "[name=name]"), room, onName);
  bindPeople(player, room);
  showPointers(find(player, ".markers"), find(panel, ".spots"), viewer);
  announce(room, panel, toast);
  room.on("change", () => {
    showButtons(player, room);
    if (room.view) showOverview(panel, room, room.view);
  });
  room.on("call", () => showButtons(player, room));
  room.on("cut", (what) => {
    if (what === "microphone") find(player, ".microphone-cut").hidden = false;
    toast(CUTS[what]);
  });
  viewer.on("change", () => {
    const { status, link } = viewer;
    // In any other status a notice says how the camera stands.
    find(panel, ".camera").hidden = room.view?.role !== "guide" || status !== "live";
    const thin = link.uplink?.levels.some((it) => it !== "whole") && describeUplink(link.uplink);
    const state = thin ? `the uplink limits the picture (${thin})` : "sending";
    setText(panel, ".camera slot", `Camera: ${state}`);
  });
  const timer = setInterval(() => {
    if (!panel.isConnected) clearInterval(timer);
    if (!panel.hidden) showTalking(panel, room);
    if (room.isBlocked) toast("Somebody is talking. Tap anywhere to listen.");
  }, TALKING_INTERVAL_MS);
}

function bindButtons(player: HTMLElement, viewer: Viewer, toast: Toast): void {
  const { room, eye } = viewer;
  const part = (selector: string) => find(player, selector);
  const isPressed = (selector: string) => part(selector).ariaPressed === "true";
  part("#people").onclick = () => {
    part(".people").hidden = isPressed("#people");
    part("#people").ariaPressed = String(!isPressed("#people"));
    // The two panels have the same place.
    if (isPressed("#people") && isPressed("#details")) part("#details").click();
  };
  part("#microphone").onclick = () =>
    room.setMicrophone(!room.presence.microphone).catch((error) => toast(explainFailure(error)));
  part("#hand").onclick = () => room.raiseHand(!room.presence.hand);
  part("#look-here").onclick = () => room.lookHere(eye.gaze);
  // The second tap of a double one would undo the first.
  part("#lock").onclick = ({ detail: clicks }) =>
    void (clicks < 2 && room.lock(!room.view?.locked));
  part("#end").onclick = async () => (await askIn(find(player, ".ending"))) && room.end();
  part(".map").onclick = (event) => {
    const [x, y] = pointIn(part(".map"), event);
    if (room.view?.role === "guide") room.lookHere(gaze(x * 180, y * 90));
    else eye.gaze = gaze(x * 180, y * 90);
  };
}

/** The button arms the pointer for one drag, or for Enter, which points at the middle of the view. */
function bindPointer(player: HTMLElement, viewer: Viewer, toast: Toast): void {
  const [{ room, eye, canvas }, button] = [viewer, find(player, "#pointer")];
  const isArmed = () => button.ariaPressed === "true";
  const arm = (on: boolean) => {
    button.ariaPressed = String(on);
    player.classList.toggle("pointing", on);
  };
  button.onclick = ({ detail: clicks }) => {
    arm(!isArmed());
    if (clicks > 0 || !isArmed()) return;
    canvas.focus({ preventScroll: true });
    toast("Enter points at the middle of the view, and Escape cancels.");
  };
  player.addEventListener("keydown", ({ key, target }) => {
    const points = isArmed() && key === "Enter" && target === canvas;
    if (points) room.point(eye.gaze);
    if (points || key === "Escape") arm(false);
  });
  for (const type of ["change", "call"] as const) {
    room.on(type, () => (room.isOut || !room.maySpeak) && arm(false));
  }
  bindPointing(find(player, ".markers"), viewer, () => {
    arm(false);
    canvas.focus({ preventScroll: true });
  });
}

function bindName(input: HTMLInputElement, room: Room, onName: (name: string) => void): void {
  // The default shows until the user types, so a name that the page sets overwrites no typing.
  const show = () => {
    input.defaultValue = room.presence.name;
  };
  show();
  room.on("change", show);
  input.onchange = () => {
    room.setName(input.value.trim());
    onName(room.presence.name);
  };
}

function showButtons(player: HTMLElement, room: Room): void {
  const { presence, isOut, isInformed } = room;
  const [view, maySpeak] = isInformed ? [room.view, room.maySpeak] : [undefined, false];
  const show = (selector: string, on: boolean, isPressed?: boolean) => {
    find(player, selector).hidden = !on;
    if (isPressed !== undefined) find(player, selector).ariaPressed = String(isPressed);
  };
  player.classList.toggle("has-room", view !== undefined);
  // It lies over the lists, where it neither moves a row under a finger nor scrolls out of sight.
  setText(player, ".pending", view?.pending ? "Your decision is not in effect yet." : "");
  show(".recording", room.isRecorded);
  show("#back", room.hasRecording);
  show(".locked", room.isLocked);
  show(".knocks", Boolean(view?.knocks));
  setText(player, ".knocks", `${view?.knocks.toLocaleString() ?? 0} knocking`);
  show(".muted", Boolean(view?.muted) && !isOut);
  if (presence.microphone || view?.muted || isOut) show(".microphone-cut", false);
  // A microphone that is on can always be seen, and turned off.
  show(
    "#microphone",
    presence.microphone || (maySpeak && !isOut && !view?.muted && canSpeak()),
    presence.microphone,
  );
  show("#people", view !== undefined);
  show("#pointer", maySpeak && !isOut);
  show("#hand", view !== undefined && !isOut && view.role !== "guide", presence.hand);
  find(player, "#hand").title = worded(player, maySpeak ? "Raise your hand" : "Ask to speak");
  for (const selector of ["#lock", "#end"]) show(selector, view?.role === "guide");
  for (const selector of ["#look-here", ".map-help"])
    show(selector, view?.role === "guide" && !isOut);
  setText(
    player,
    ".count",
    view?.audience.toLocaleString(undefined, { notation: "compact" }) ?? "",
  );
}

function showOverview(panel: HTMLElement, room: Room, view: RoomView): void {
  // Those who wait for the camera are listed, and are not yet counted as watching.
  setText(panel, "h2", room.hasCamera ? `${view.audience.toLocaleString()} watching` : "People");
  find(panel, "#lock").ariaPressed = String(view.locked);
  const limit = view.saturated ? "No more can be muted or removed: lock the call." : "";
  setText(panel, ".caveat", limit);
  showMap(panel, room, view);
}

/** Says what the user would otherwise miss. */
function announce(room: Room, panel: HTMLElement, toast: Toast): void {
  let [before, wasRecorded] = [room.view, false];
  room.on("lookHere", ({ from }) => toast(`${room.nameOf(from)}: look here`));
  room.on("call", () => {
    const { isRecorded } = room;
    if (isRecorded && !wasRecorded) toast("This call is being recorded, with everyone's voices.");
    wasRecorded = isRecorded;
    if (!room.view) before = undefined;
  });
  room.on("change", () => {
    const { view } = room;
    if (!view) return;
    if (before && (before.role === "listener") === room.maySpeak) {
      toast(room.maySpeak ? "You may speak now." : "The guide has muted you.");
    }
    const hadHand = (id: number) => before?.participants.some((it) => it.id === id && it.hand);
    const asker = view.participants.find((it) => it.hand && !hadHand(it.id));
    if (asker && view.role === "guide" && panel.hidden) {
      toast(`${room.nameOf(asker.id)} would like to speak.`);
    }
    const knocker = view.knocking.find(({ id }) => !before?.knocking.some((it) => it.id === id));
    if (knocker) toast(`${labelOf(knocker)} asks to come in.`);
    before = view;
  });
}
