/** Notes in the picture, and on a replay's time line. */

import { find, List, type View } from "../dom";
import type { Replay } from "../replay/viewer";
import { markerOf } from "../room/markers";
import { gaze } from "../sphere";
import type { Viewer } from "../viewer";
import type { Note } from "./api";
import type { Book } from "./book";
import { momentOf } from "./shown";

/** A note shows in the picture from so long before its moment until so long after. By then the camera has moved on. */
const NEAR_S = { before: 2, after: 6 };

export const spotOf = (note: Note) => gaze(note.yaw_deg, note.pitch_deg);

function buttonsIn(parent: HTMLElement, onClick: (note: Note) => void, place: Placer): List<Note> {
  const viewOf = (): View<Note> => {
    const element = document.createElement("button");
    Object.assign(element, { type: "button", translate: false });
    const show = (note: Note) => {
      if (element.title !== note.text) element.title = note.text;
      element.onclick = () => onClick(note);
      place(element, note);
    };
    return { element, show };
  };
  return new List(parent, (note) => note.id, viewOf);
}

type Placer = (element: HTMLElement, note: Note) => void;

/** Draws the notes that are near the moment on the screen, and any that `isHeld`. Returns what redraws them. */
export function showPins(
  layer: HTMLElement,
  [viewer, book]: [Viewer, Book],
  isHeld: (note: Note) => boolean,
  onClick: (note: Note) => void,
): () => void {
  const pins = buttonsIn(layer, onClick, (element, note) => {
    const { at, inView } = markerOf(spotOf(note), viewer.eye.gaze, viewer.eye.fov);
    Object.assign(element.style, { left: `${50 + 50 * at[0]}%`, top: `${50 - 50 * at[1]}%` });
    element.style.setProperty("--toward", `${Math.atan2(-at[1], at[0] * viewer.eye.aspect)}rad`);
    element.style.setProperty("--shift", `${-50 - 50 * at[0] ** 3}%`);
    element.classList.toggle("away", !inView);
  });
  let { notes } = book;
  const draw = () => {
    const { take, atS = Number.NaN } = momentOf(viewer);
    const isNear = ({ take: own, at_s }: Note) =>
      own === take && atS >= at_s - NEAR_S.before && atS <= at_s + NEAR_S.after;
    pins.show(notes.filter((it) => isNear(it) || isHeld(it)));
  };
  viewer.on("draw", draw);
  book.onChange(() => {
    notes = book.notes;
    draw();
  });
  return draw;
}

/** Marks each note on the time line. */
export function showMarks(
  player: HTMLElement,
  replay: Replay,
  book: Book,
  onClick: (note: Note) => void,
) {
  const row = Object.assign(document.createElement("div"), { className: "note-marks" });
  find(player, ".line").append(row);
  const timeOf = (note: Note) => replay.timeOf(note.take, note.at_s);
  const marks = buttonsIn(row, onClick, (element, note) => {
    element.style.left = `${Math.min(100, (100 * (timeOf(note) ?? 0)) / replay.duration)}%`;
  });
  let drawnS = 0;
  const draw = () => {
    drawnS = replay.duration;
    marks.show(book.notes.filter((it) => timeOf(it) !== undefined));
  };
  replay.on("time", () => replay.duration !== drawnS && draw());
  book.onChange(draw);
}
