/** A line of text that shows for a moment over the picture. */

const TOAST_MS = 3000;

/** Shows a line, in place of any other. */
export type Toast = (text: string) => void;

/** The element is emptied and never hidden, since screen readers ignore one that is. */
export function toastIn(element: HTMLElement): Toast {
  let timer: number | undefined;
  return (text) => {
    if (element.textContent !== text) element.textContent = text;
    clearTimeout(timer);
    timer = window.setTimeout(() => element.replaceChildren(), TOAST_MS);
  };
}
