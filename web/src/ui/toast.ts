/** A line of text that shows for a moment over the picture. */

const TOAST_MS = 3000;

/** Shows a line, in place of any other. */
export type Toast = (text: string) => void;

export function toastIn(element: HTMLElement): Toast {
  let timer: number | undefined;
  return (text) => {
    if (element.textContent !== text) element.textContent = text;
    element.hidden = false;
    clearTimeout(timer);
    timer = window.setTimeout(() => element.toggleAttribute("hidden", true), TOAST_MS);
  };
}
