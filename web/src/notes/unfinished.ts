/** What a user has typed and not yet sent. It outlasts *Go back* and *Live*, which make a player anew, and a reload. */

import { claimsOf } from "../room/ticket";
import { forget, keep, kept } from "../storage";
import type { Note } from "./api";
import { Draft } from "./draft";

/** All that the form for a note shows. */
export interface Form {
  readonly draft: Draft;
  /** The author's name, if the form asks for it. */
  name?: string | undefined;
  preview?: HTMLCanvasElement | undefined;
  /** Resolves, once the chosen photograph has been read, to whether it could be. */
  attaching?: Promise<boolean> | undefined;
  /** Resolves once the snapshot has been taken, or has failed. */
  shooting?: Promise<void> | undefined;
  problem: string;
  isSaving: boolean;
}

export interface Unfinished {
  /** Names its call, and its viewer if the token does. */
  readonly key: string;
  /** Where the tab has stored it, while it has. */
  slot?: string | undefined;
  message: string;
  /** Whether that message has been sent, and has had no answer. */
  isSending: boolean;
  form?: Form | undefined;
  /** The present player's editor, which is told of all that an earlier one has begun. */
  editor?: { show(): void; onSaveEnded(saved: Note | undefined): void };
}

const IN_DOUBT = "This note may not be saved. Save it again, and it is kept once.";
const SHORN = "Not all of this note's pictures have outlasted the reload.";
/** What is left out, in turn, until a note fits the browser's storage. */
const SPARED = [[], ["photo"], ["photo", "snapshot"]];
/** How many players of one key can store what they have. The frames of a tab share its storage. */
const SLOTS = 16;

const ofPlayers = new WeakMap<HTMLElement, Unfinished>();
const players = new Set<WeakRef<HTMLElement>>();

export function unfinishedIn(element: HTMLElement): Unfinished {
  const { viewer = "" } = claimsOf(element.getAttribute("token"));
  const key = `panorelay:unfinished:${element.getAttribute("call")}:${viewer}`;
  const old = ofPlayers.get(element);
  if (old?.key === key) return old;
  const own = restore(key);
  ofPlayers.set(element, own);
  if (!old) players.add(new WeakRef(element));
  return own;
}

// A phone may discard a hidden page without a word. While the page is in use, a stored copy would go stale.
addEventListener("pagehide", () => review(true));
document.addEventListener("visibilitychange", () => review(document.hidden));

function review(mayEnd: boolean): void {
  forEach(unstore);
  if (mayEnd) forEach(store);
}

function forEach(act: (unfinished: Unfinished) => void): void {
  for (const weak of players) {
    const element = weak.deref();
    const unfinished = element?.isConnected && ofPlayers.get(element);
    if (unfinished) act(unfinished);
    if (!element) players.delete(weak);
  }
}

/** The first of a key's slots that is taken, or the first that is free. */
function slotOf(key: string, isTaken: boolean): string | undefined {
  const slots = Array.from({ length: SLOTS }, (_, nth) => `${key}:${nth}`);
  return slots.find((it) => (kept("sessionStorage", it) !== null) === isTaken);
}

function unstore(unfinished: Unfinished): void {
  if (unfinished.slot) forget("sessionStorage", unfinished.slot);
  unfinished.slot = undefined;
}

function store(unfinished: Unfinished): void {
  const { key, message, isSending, form } = unfinished;
  const slot = (message || form) && slotOf(key, false);
  if (!slot) return;
  unfinished.slot = slot;
  const mayBeSaved = form?.draft.mayBeSaved || form?.isSaving;
  const draft = form && { ...form.draft, mayBeSaved };
  for (const spared of SPARED) {
    const isShorn = spared.length > 0 || Boolean(form?.attaching ?? form?.shooting);
    const problem = [mayBeSaved && IN_DOUBT, isShorn && SHORN].filter(Boolean).join(" ");
    const stored = { message, isSending, form: form && { draft, name: form.name, problem } };
    const json = JSON.stringify(stored, (name, it) =>
      it && spared.includes(name) ? undefined : it,
    );
    if (keep("sessionStorage", slot, json)) return;
  }
}

function restore(key: string): Unfinished {
  const slot = slotOf(key, true);
  const stored = slot ? kept("sessionStorage", slot) : null;
  const { message = "", isSending = false, form } = JSON.parse(stored ?? "{}");
  const draft = Object.assign(new Draft({}), form?.draft);
  const own = { key, slot, message, isSending, form: form && { ...form, draft, isSaving: false } };
  if (!document.hidden) unstore(own);
  return own;
}
