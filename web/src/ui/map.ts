/** Where people look and point, on the picture and on the map. Names are only ever text. */

import { find } from "../dom";
import { markerOf, type ScreenPoint, spotAt, tintOf } from "../room/markers";
import type { Room } from "../room/room";
import type { RoomView } from "../room/types";
import type { Gaze } from "../sphere";
import type { Viewer } from "../viewer";

/** Where in an element an event happened, from -1 to 1, rightward and upward. */
export function pointIn(element: HTMLElement, event: MouseEvent): [number, number] {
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

export function avatar(room: Room, id: number): HTMLElement {
  const [initial = ""] = room.nameOf(id);
  const text = { textContent: initial.toUpperCase(), title: room.nameOf(id) };
  return Object.assign(tinted("b", "avatar", id), text);
}

/** Lets the user point while the layer takes events. */
export function bindPointing(layer: HTMLElement, { room, eye }: Viewer, onDone: () => void): void {
  const point = (event: PointerEvent) => {
    if (event.buttons) room.point(spotAt(pointIn(layer, event), eye.gaze, eye.fov));
  };
  Object.assign(layer, { onpointerdown: point, onpointermove: point, onpointerup: onDone });
}

/** Draws everyone's pointers over the picture, and on the map, which is all that the guide has. */
export function showPointers(picture: HTMLElement, map: HTMLElement, { room, eye }: Viewer): void {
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

/** Where people look: a dot for each in a small call, and a heat map for the guide of a tour. */
export function showMap(panel: HTMLElement, room: Room, { participants, heat }: RoomView): void {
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
  find(panel, ".dots").replaceChildren(...dots);
  find(panel, ".heat").replaceChildren(...cells);
  find(panel, ".map").hidden = dots.length === 0 && room.view?.role !== "guide";
  showTalking(panel, room);
}

export function showTalking(panel: HTMLElement, room: Room): void {
  for (const element of panel.querySelectorAll<HTMLElement>(".avatar")) {
    element.classList.toggle("talking", room.isTalking(Number(element.dataset.id)));
  }
}
