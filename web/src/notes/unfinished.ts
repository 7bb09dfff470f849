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
  /** Where the tab stores it. That names its call, and its viewer if the token does. */
  readonly key: string;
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
  // Two players may have one key, and one with nothing typed must not erase the other's.
  forEach(({ key }) => forget("sessionStorage", key));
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

function store({ key, message, isSending, form }: Unfinished): void {
  if (!message && !form) return;
  const mayBeSaved = form?.draft.mayBeSaved || form?.isSaving;
  const draft = form && { ...form.draft, mayBeSaved };
  for (const spared of SPARED) {
    const isShorn = spared.length > 0 || Boolean(form?.attaching ?? form?.shooting);
    const problem = [mayBeSaved && IN_DOUBT, isShorn && SHORN].filter(Boolean).join(" ");
    const stored = { message, isSending, form: form && { draft, name: form.name, problem } };
    const json = JSON.stringify(stored, (name, it) =>
      it && spared.includes(name) ? undefined : it,
    );
    if (keep("sessionStorage", key, json)) return;
  }
}

function restore(key: string): Unfinished {
  const { message = "", isSending = false, form } = JSON.parse(kept("sessionStorage", key) ?? "{}");
  if (!document.hidden) forget("sessionStorage", key);
  const draft = Object.assign(new Draft({}), form?.draft);
  return { key, message, isSending, form: form && { ...form, draft, isSaving: false } };
}
