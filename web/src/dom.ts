/** What the pages and the player share. Everything from a server or a user is set as text, never markup. */

import { worded } from "./strings";

/** How long a button says that it has copied. */
const COPIED_MS = 1500;

/** The first element under `root` that matches. */
export function find<Kind extends HTMLElement = HTMLElement>(root: ParentNode, selector: string) {
  const element = root.querySelector<Kind>(selector);
  if (!element) throw new Error(`the page has no ${selector}`);
  return element;
}

/** A copy of a template's element. */
export function instantiate<Kind extends HTMLElement>(
  id: string,
  root: ParentNode = document,
): Kind {
  return find(find<HTMLTemplateElement>(root, `#${id}`).content, "*").cloneNode(true) as Kind;
}

/** Sets an element's text, unless that would only clear the user's selection. */
export function setText(root: ParentNode, selector: string, text: string): void {
  const element = find(root, selector);
  const shown = worded(element, text);
  if (element.textContent !== shown) element.textContent = shown;
}

/** Has a button copy what `text` returns. */
export function copyOnClick(button: HTMLElement, text: () => string): void {
  const label = button.textContent;
  button.onclick = async () => {
    await navigator.clipboard.writeText(text());
    button.textContent = "Copied";
    setTimeout(() => button.replaceChildren(label), COPIED_MS);
  };
}

/** Shows a dialog, and resolves to the value of the button that is pressed, or else to "". */
export function askIn(dialog: HTMLDialogElement): Promise<string> {
  dialog.returnValue = "";
  // A form would do this by itself, but a sandboxed frame may forbid forms.
  for (const button of dialog.querySelectorAll("button")) {
    button.onclick = () => dialog.close(button.value);
  }
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => resolve(dialog.returnValue);
  });
}

/** One element that shows an item. */
export interface View<Item> {
  readonly element: HTMLElement;
  /** Whether it holds work of the user's. It then stays in its list, even without its item. */
  readonly isInUse?: boolean;
  /** An item that is not current is the last that was heard, and may have changed since. */
  show(item: Item, isCurrent: boolean): void;
}

/** Keeps a view for each item of a list, so that focus and selection survive a refresh. */
export class List<Item> {
  private readonly views = new Map<string, { view: View<Item>; item: Item }>();
  private items: readonly Item[] = [];

  constructor(
    private readonly parent: HTMLElement,
    private readonly keyOf: (item: Item) => string,
    private readonly create: (item: Item, index: number) => View<Item>,
  ) {}

  /** Keeps the items, and withdraws what is said of their state. */
  showAsStale(): void {
    this.show(this.items, false);
  }

  isInUse(item: Item): boolean {
    return Boolean(this.views.get(this.keyOf(item))?.view.isInUse);
  }

  show(items: readonly Item[], isCurrent = true): void {
    this.items = items;
    const keys = new Set(items.map(this.keyOf));
    for (const [key, { view, item }] of this.views) {
      if (keys.has(key)) continue;
      if (view.isInUse) view.show(item, false);
      else if (this.views.delete(key)) view.element.remove();
    }
    for (const [index, item] of items.entries()) {
      const view = this.views.get(this.keyOf(item))?.view ?? this.create(item, index);
      this.views.set(this.keyOf(item), { view, item });
      const present = this.parent.children[index] ?? null;
      if (present !== view.element) this.parent.insertBefore(view.element, present);
      view.show(item, isCurrent);
    }
  }
}
