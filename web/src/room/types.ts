/** The people in a call, as `crates/proto/src/room.rs` describes them. */

import type { Gaze } from "../sphere";

/** Each role includes those before it. */
export type Role = "listener" | "speaker" | "guide";

/** What a guide may decide about someone. `admitted` lets in one who knocks or was removed. */
export type Ruling = "allowed" | "muted" | "removed" | "admitted";

/** What a viewer says of itself. */
export interface Presence {
  readonly name: string;
  readonly guide: boolean;
  readonly hand: boolean;
  readonly microphone: boolean;
}

/** One person in the call. */
export interface Participant {
  readonly id: number;
  /** Anyone's own text: show it as text, never as markup. */
  readonly name: string;
  readonly role: Role;
  readonly hand: boolean;
  readonly microphone: boolean;
  /** Where they look, in a call of up to 40. */
  readonly gaze: readonly [yawDeg: number, pitchDeg: number] | null;
  /** Present if they have gone back in the recording, and so neither see nor hear the present. */
  readonly back?: true;
}

/** Anyone who has been admitted to the call or asks to be, as the guide sees them. */
export interface Seat {
  /** The same as its participant's. */
  readonly id: number;
  /** Anyone's own text: show it as text, never as markup. */
  readonly name: string;
  readonly state: "here" | "away" | "knocking" | "removed";
  readonly muted: boolean;
}

/** The seats that match a `query`, in order of `id`, from the one that follows `after`. */
export interface SeatPage {
  readonly query: string;
  readonly after: number | null;
  /** How many match, on all pages. */
  readonly total: number;
  readonly seats: readonly Seat[];
  readonly more: boolean;
}

/** Who is in the call. */
export interface RoomView {
  /** This viewer's own `id`. */
  readonly you: number;
  readonly role: Role;
  /** Whether the guide has muted this viewer. */
  readonly muted: boolean;
  /** Whether the guide keeps out newcomers whose link could have been passed around. */
  readonly locked: boolean;
  /** For a guide: whether so many have been ruled on that a ruling on anyone else is ignored. */
  readonly saturated: boolean;
  /** For a guide: whether the camera's relays have yet to confirm a lock or a ruling, which may not hold so long. */
  readonly pending: boolean;
  /** How many are watching. */
  readonly audience: number;
  /** Everyone in a call of up to 40. In a tour: guides, active speakers, and for a guide hands. */
  readonly participants: readonly Participant[];
  /** For a guide: the first of those who ask to come into a locked call, and how many do. */
  readonly knocking: readonly Seat[];
  readonly knocks: number;
  /** For the guide of a tour: how many look at each cell of a map of 24 by 12, row by row. */
  readonly heat: readonly number[];
}

/** What every post has. Its sender and its turn name it. */
interface Posted {
  /** Its sender's `id`, or 0 for the call's owner. */
  readonly from: number;
  readonly turn: readonly [page: number, number: number];
  /** About when it was sent, in milliseconds since 1970. */
  readonly at_ms: number;
}

/** What somebody has written. Show its `text`, `name` and `asker` as text, never as markup. */
export interface Message extends Posted {
  readonly kind: "message";
  readonly text: string;
  readonly name: string;
  /** Whether it is a guide's or the owner's. */
  readonly leads: boolean;
  readonly to: "everyone" | "guide";
  /** Who asked it, if a guide has shown a question to everyone. */
  readonly asker?: string;
}

/** That a note has been saved. It is as the API gives it, or null if it has been deleted. */
export interface NoteNews extends Posted {
  readonly kind: "note";
  readonly id: string;
  readonly note: unknown;
}

export type Post = Message | NoteNews;

/** Why a message has failed. One that is `unconfirmed` may have reached some or all. */
export type MessageFailure =
  "malformed" | "empty" | "too_long" | "muted" | "tour" | "too_fast" | "busy" | "unconfirmed";

/** What the page has the Rust viewer do. */
export type RoomInput =
  | { presence: Presence }
  | { voice: { index: number; packet: number[] } }
  | { point: Gaze }
  | { say: string }
  | { lookHere: Gaze }
  | { lock: boolean }
  | { findSeats: { query: string; after: number | null } }
  | "end"
  | { rule: { participant: number; ruling: Ruling } };

/** What the Rust viewer has heard of others. */
export type RoomOutput =
  | { type: "room"; view: RoomView }
  | { type: "call"; recorded: boolean; locked: boolean }
  | { type: "seats"; page: SeatPage }
  | { type: "voice"; from: number; index: number; bytes: Uint8Array }
  | { type: "post" | "said"; bytes: Uint8Array }
  | { type: "pointer" | "lookHere"; from: number; spot: Gaze };
