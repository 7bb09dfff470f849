/** Keeps each part of the page in step with the server, so that a slow part holds up no other. */

import { setText } from "../dom";
import { Unauthorized } from "./api";

const REFRESH_MS = 2000;

const requests = new EventTarget();

/** Has every part refreshed as soon as it can be. */
export function refreshAll(): void {
  requests.dispatchEvent(new Event("refresh"));
}

/**
 * Calls `refresh` again and again while the page is visible, and says in the element `problem` why
 * it fails. One runs at a time, so that an old answer never follows a newer.
 */
export async function keepFresh(problem: string, refresh: () => Promise<void>): Promise<never> {
  let wake = () => {};
  requests.addEventListener("refresh", () => wake());
  document.addEventListener("visibilitychange", () => wake());
  for (;;) {
    const due = new Promise<void>((resolve) => {
      wake = resolve;
      setTimeout(resolve, REFRESH_MS);
    });
    if (!document.hidden) setText(document, problem, await refresh().then(() => "", explain));
    await due;
  }
}

const explain = (error: Error) =>
  error.message + (error instanceof Unauthorized ? "" : " This page keeps trying.");
