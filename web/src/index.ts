/**
 * Watch a panorelay call in a browser.
 *
 * Importing this defines `<panorelay-viewer>`, a whole player. {@link Viewer} is the picture alone,
 * for a page with controls of its own.
 */

import { loadReplay, ViewerElement } from "./ui/element";

export type { Level, Limits, Take } from "./media";
export type { Delay, Invitation, Link, Transport, Uplink } from "./messages";
export type { Gap, Replay, ReplayInvitation, TakeSpan } from "./replay/replay";
export { markerOf, type ScreenPoint, spotAt } from "./room/markers";
export type { Room, RoomEvents } from "./room/room";
export type {
  Message,
  MessageFailure,
  NoteNews,
  Participant,
  Post,
  Presence,
  Role,
  RoomView,
  Ruling,
  Seat,
  SeatPage,
} from "./room/types";
export type { Fov, Gaze } from "./sphere";
export type { Reason, Status } from "./status";
export type { Strings } from "./strings";
export type { Notice, Notices } from "./ui/words";
export { Viewer, type ViewerEvents } from "./viewer";
export { hasHeadset } from "./xr/headset";
export { loadReplay, ViewerElement };

declare global {
  interface HTMLElementTagNameMap {
    "panorelay-viewer": ViewerElement;
  }
}

if (globalThis.customElements && !customElements.get("panorelay-viewer")) {
  customElements.define("panorelay-viewer", ViewerElement);
}
