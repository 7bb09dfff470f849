/** What the player says of a recording. */

import type { Notices } from "../ui/words";

/** In place of the words about a live call. */
export const NOTICES: Notices = {
  closed: { title: "This recording is gone", text: "It has been deleted, or the link is wrong." },
  full: {
    title: "This recording cannot be played just now",
    text: "The server is busy with live calls, or cannot look it up. This page keeps trying.",
  },
};

/** For a viewer who has gone back in a live call. */
export const IN_CALL_NOTICES: Notices = {
  full: {
    title: "You cannot go back just now",
    text: "The server is busy, or finds nothing saved for you. This page keeps trying. Live returns to the call.",
  },
};

/** As in `1:02:03`. */
export function clock(seconds: number): string {
  const [minutes, pad] = [Math.floor(seconds / 60), (n: number) => String(n).padStart(2, "0")];
  const start = minutes < 60 ? minutes : `${Math.floor(minutes / 60)}:${pad(minutes % 60)}`;
  return `${start}:${pad(Math.floor(seconds % 60))}`;
}

/** A length of time, which may be a single frame's. */
export const span = (seconds: number) =>
  seconds < 60 ? `${Number(seconds.toPrecision(2))} s` : `${clock(seconds)} min`;
