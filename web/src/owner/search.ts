/** What the owner is looking for among the calls and their recordings. */

import { refreshAll } from "./refresh";

/** A search goes through so many pages of each list, or 5,000 calls, before it asks whether to go on. */
export const SEARCHED_PAGES = 25;

/** Case and accents do not count. */
const plain = (text: string) => text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase();

export class Search {
  /** The one call that has been chosen, until something is typed. */
  call: string | undefined;

  constructor(readonly field: HTMLInputElement) {
    field.oninput = () => {
      this.call = undefined;
      refreshAll();
    };
  }

  get isOn(): boolean {
    return this.field.value.trim() !== "";
  }

  /** Leaves one call and its recordings, or else everything. */
  choose(call?: { name: string; title: string }): void {
    this.call = call?.name;
    this.field.value = call?.title ?? "";
    refreshAll();
  }

  /** Whether a call's name or title has every word that was typed. */
  finds(name: string, title: string): boolean {
    if (this.call) return name === this.call;
    const text = plain(`${name} ${title}`);
    return plain(this.field.value)
      .split(/\s+/)
      .every((word) => text.includes(word));
  }
}
