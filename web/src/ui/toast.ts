/** A line of text that shows for a moment over the picture. */

import { worded } from "../strings";

const TOAST_MS = 3000;

/** Shows a line, in place of any other. */
export type Toast = (text: string) => void;

/** The element is emptied and never hidden, since screen readers ignore one that is. */
export function toastIn(element: HTMLElement): Toast {
  let timer: number | undefined;
  return (text) => {
    const shown = worded(element, text);
    if (element.textContent !== shown) element.textContent = shown;
    clearTimeout(timer);
    timer = window.setTimeout(() => element.replaceChildren(), TOAST_MS);
  };
}
