/** The player's buttons, pointers and list for the people in the call. Names are only ever text. */

import { markerOf, type ScreenPoint, spotAt, tintOf } from "../room/markers";
import { canSpeak } from "../room/microphone";
import type { Room } from "../room/room";
import type { Participant, RoomView } from "../room/types";
import { type Gaze, gaze } from "../sphere";
import type { Viewer } from "../viewer";
import { describeUplink } from "./details";
import type { Toast } from "./toast";

/** How often the list shows who is talking. */
const TALKING_INTERVAL_MS = 150;

type Find = <Kind extends HTMLElement = HTMLElement>(selector: string) => Kind;

/** Brings the markup of `room.html` to life. `onName` is called when the user changes their name. */
export function bindRoom(
  find: Find,
  viewer: Viewer,
  toast: Toast,
  onName: (name: string) => void,
): void {
  const { room } = viewer;
  const isPressed = (selector: string) => find(selector).ariaPressed === "true";
  const press = (selector: string, on: boolean) => {
    find(selector).ariaPressed = String(on);
  };
  const setPointing = (on: boolean) => {
    press("#pointer", on);
    find(".player").classList.toggle("pointing", on);
  };

  find("#people").onclick = () => {
    press("#people", !isPressed("#people"));
    find(".people").hidden = !isPressed("#people");
    // The two panels have the same place.
    if (isPressed("#people") && isPressed("#details")) find("#details").click();
  };
  find("#microphone").onclick = () =>
    room
      .setMicrophone(!room.presence.microphone)
      .catch(() => toast("The browser has not allowed the microphone."));
  find("#hand").onclick = () => room.raiseHand(!room.presence.hand);
  find("#pointer").onclick = () => setPointing(!isPressed("#pointer"));
  find("#look-here").onclick = () => room.lookHere(viewer.eye.gaze);
  find("#lock").onclick = () => room.lock(!room.view?.locked);
  const input = find<HTMLInputElement>(".people input");
  input.value = room.presence.name;
  // Typing a name must not set off the player's shortcuts.
  input.onkeydown = (event) => event.stopPropagation();
  input.onchange = () => {
    room.setName(input.value.trim());
    onName(room.presence.name);
  };
  find(".map").onclick = (event) => {
    const [x, y] = pointIn(find(".map"), event);
    if (room.view?.role === "guide") room.lookHere(gaze(x * 180, y * 90));
    else viewer.eye.gaze = gaze(x * 180, y * 90);
  };
  bindPointing(find(".markers"), viewer, () => setPointing(false));
  showPointers(find(".markers"), find(".spots"), viewer);

  let couldSpeak: boolean | undefined;
  let hands: number[] = [];
  const showList = listIn(find(".people ul"), room, (id) => confirmRemoval(find, room, id));
  room.on("lookHere", ({ from }) => toast(`${room.nameOf(from)}: look here`));
  room.on("change", () => {
    const { view, presence, maySpeak } = room;
    if (!view) return;
    if (couldSpeak === !maySpeak)
      toast(maySpeak ? "You may speak now." : "The guide has muted you.");
    couldSpeak = maySpeak;
    find(".room-bar").hidden = false;
    find("#microphone").hidden = !maySpeak || !canSpeak();
    find("#pointer").hidden = !maySpeak;
    find("#hand").hidden = maySpeak && !presence.hand;
    find("#look-here").hidden = find(".map-help").hidden = view.role !== "guide";
    press("#microphone", presence.microphone);
    press("#hand", presence.hand);
    find("#lock").hidden = view.role !== "guide";
    press("#lock", view.locked);
    find(".count").textContent = new Intl.NumberFormat(undefined, COMPACT).format(view.audience);
    const limit = view.saturated ? ". No more can be muted or removed: lock the call" : "";
    const note = view.pending ? ". Your decision is not in effect yet" : limit;
    find(".people h2").textContent = `${view.audience.toLocaleString()} watching${note}`;
    const raised = view.participants.filter((it) => it.hand).map((it) => it.id);
    const asker = raised.find((id) => !hands.includes(id));
    if (view.role === "guide" && asker !== undefined && find(".people").hidden)
      toast(`${room.nameOf(asker)} would like to speak.`);
    hands = raised;
    showList(view);
    showMap(find, room, view);
  });
  viewer.on("change", () => {
    find(".camera").hidden = room.view?.role !== "guide";
    find(".camera").textContent = `Camera: ${cameraState(viewer)}`;
  });
  const timer = setInterval(() => {
    if (!viewer.canvas.isConnected) clearInterval(timer);
    if (!find(".people").hidden) showTalking(find(".people"), room);
    if (room.isBlocked) toast("Somebody is talking. Tap anywhere to listen.");
  }, TALKING_INTERVAL_MS);
}

const COMPACT = { notation: "compact" } as const;

/** Asks the guide whether to put a participant out, and whether to lock the call behind them. */
function confirmRemoval(find: Find, room: Room, id: number): void {
  const dialog = find<HTMLDialogElement>("dialog");
  find("dialog h2").textContent = `Remove ${room.nameOf(id)}?`;
  dialog.returnValue = "";
  dialog.onclose = () => {
    if (dialog.returnValue === "lock") room.lock(true);
    if (dialog.returnValue) room.rule(id, "removed");
  };
  dialog.showModal();
}

function cameraState({ status, link }: Viewer): string {
  if (status === "lost") return "unknown, as this page is offline";
  if (status !== "live") return "not sending";
  return link.uplink ? describeUplink(link.uplink) : "sending";
}

/** Where in an element an event happened, from -1 to 1, rightward and upward. */
function pointIn(element: HTMLElement, event: MouseEvent): [number, number] {
  const { left, top, width, height } = element.getBoundingClientRect();
  return [(2 * (event.clientX - left)) / width - 1, 1 - (2 * (event.clientY - top)) / height];
}

function place(element: HTMLElement, [x, y]: readonly [number, number]): void {
  Object.assign(element.style, { left: `${50 + 50 * x}%`, top: `${50 - 50 * y}%` });
}

/** An element in a participant's own colour. */
function tinted(tag: string, className: string, id: number): HTMLElement {
  const element = Object.assign(document.createElement(tag), { className });
  element.style.setProperty("--tint", tintOf(id));
  element.dataset.id = String(id);
  return element;
}

function avatar(room: Room, id: number): HTMLElement {
  const [initial = ""] = room.nameOf(id);
  const text = { textContent: initial.toUpperCase(), title: room.nameOf(id) };
  return Object.assign(tinted("b", "avatar", id), text);
}

/** Lets the user point while the layer takes events. */
function bindPointing(layer: HTMLElement, { room, eye }: Viewer, onDone: () => void): void {
  const point = (event: PointerEvent) => {
    if (event.buttons) room.point(spotAt(pointIn(layer, event), eye.gaze, eye.fov));
  };
  Object.assign(layer, { onpointerdown: point, onpointermove: point, onpointerup: onDone });
}

/** Draws everyone's pointers over the picture, and on the map, which is all that the guide has. */
function showPointers(picture: HTMLElement, map: HTMLElement, { room, eye }: Viewer): void {
  const marker = (id: number, at: ScreenPoint) => {
    const element = tinted("div", "marker", id);
    element.dataset.name = room.nameOf(id);
    element.style.setProperty("--name-shift", `${-50 - 50 * at[0] ** 3}%`);
    place(element, at);
    return element;
  };
  const overPicture = ([id, spot]: [number, Gaze]) => {
    const { at, inView } = markerOf(spot, eye.gaze, eye.fov);
    const element = marker(id, at);
    element.classList.toggle("away", !inView);
    element.style.setProperty("--toward", `${Math.atan2(-at[1], at[0] * eye.aspect)}rad`);
    return element;
  };
  const onMap = ([id, spot]: [number, Gaze]) => marker(id, [spot.yawDeg / 180, spot.pitchDeg / 90]);
  const draw = () => {
    const pointers = [...room.pointers];
    picture.replaceChildren(...pointers.map(overPicture));
    map.replaceChildren(...pointers.map(onMap));
    if (pointers.length > 0) requestAnimationFrame(draw);
  };
  for (const type of ["pointer", "lookHere"] as const) {
    room.on(type, () => picture.firstChild || draw());
  }
}

/** Returns what updates the list. A row is rebuilt only when it changes, so that taps land. */
function listIn(
  list: HTMLElement,
  room: Room,
  remove: (id: number) => void,
): (view: RoomView) => void {
  let shown = "";
  return (view) => {
    const content = JSON.stringify([
      view.role,
      view.participants.map((it) => ({ ...it, gaze: 0 })),
    ]);
    const rank = (it: Participant) => (it.role === "guide" ? 2 : Number(it.hand));
    const sorted = [...view.participants].sort((a, b) => rank(b) - rank(a));
    if (content !== shown) list.replaceChildren(...sorted.map((it) => row(room, it, remove)));
    shown = content;
  };
}

function row(
  room: Room,
  { id, role, hand, microphone }: Participant,
  remove: (id: number) => void,
): HTMLElement {
  const make = (tag: string, textContent: string) =>
    Object.assign(document.createElement(tag), { textContent });
  const isYou = id === room.view?.you;
  const notes = [
    isYou && "you",
    role === "guide" && "guide",
    hand && "hand up",
    microphone && "mic on",
  ];
  const name = make("span", `${room.nameOf(id)} `);
  const note = make("small", notes.filter(Boolean).join(", "));
  note.classList.toggle("hand", hand);
  name.append(note);
  const item = make("li", "");
  item.append(avatar(room, id), name);
  if (room.view?.role !== "guide" || role === "guide") return item;
  const button = (text: string, onclick: () => void) =>
    Object.assign(make("button", text), { className: "pill", onclick });
  item.append(
    role === "listener"
      ? button("Let speak", () => room.rule(id, "allowed"))
      : button("Mute", () => room.rule(id, "muted")),
    button("Remove", () => remove(id)),
  );
  return item;
}

/** Where people look: a dot for each in a small call, and a heat map for the guide of a tour. */
function showMap(find: Find, room: Room, { participants, heat }: RoomView): void {
  const dots = participants.flatMap(({ id, gaze }) => {
    if (!gaze) return [];
    const dot = avatar(room, id);
    place(dot, [gaze[0] / 180, gaze[1] / 90]);
    return [dot];
  });
  const most = Math.max(1, ...heat);
  const cells = heat.map((count) => {
    const cell = document.createElement("div");
    cell.style.opacity = String(Math.sqrt(count / most));
    return cell;
  });
  find(".dots").replaceChildren(...dots);
  find(".heat").replaceChildren(...cells);
  find(".map").hidden = dots.length === 0 && room.view?.role !== "guide";
  showTalking(find(".people"), room);
}

function showTalking(panel: HTMLElement, room: Room): void {
  for (const element of panel.querySelectorAll<HTMLElement>(".avatar")) {
    element.classList.toggle("talking", room.isTalking(Number(element.dataset.id)));
  }
}
