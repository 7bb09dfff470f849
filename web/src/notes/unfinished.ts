/** What a user has typed and not yet sent. *Go back* and *Live* make a player anew, and it outlasts that. */

import type { Note } from "./api";
import type { Draft } from "./draft";

/** All that the form for a note shows. */
export interface Form {
  readonly draft: Draft;
  /** The author's name, if the form asks for it. */
  name?: string | undefined;
  preview?: HTMLCanvasElement | undefined;
  /** Resolves, once the chosen photograph has been read, to whether it could be. */
  attaching?: Promise<boolean> | undefined;
  problem: string;
  isSaving: boolean;
}

export interface Unfinished {
  readonly call: string | null;
  message: string;
  /** Whether that message has been sent, and has had no answer. */
  isSending: boolean;
  form?: Form | undefined;
  /** The present player's editor, which is told of all that an earlier one has begun. */
  editor?: { show(): void; onSaveEnded(saved: Note | undefined): void };
}

const kept = new WeakMap<HTMLElement, Unfinished>();

export function unfinishedIn(element: HTMLElement): Unfinished {
  const [call, old] = [element.getAttribute("call"), kept.get(element)];
  const own = old?.call === call ? old : { call, message: "", isSending: false };
  kept.set(element, own);
  return own;
}
