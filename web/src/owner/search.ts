/** What the owner is looking for among the calls and their recordings. */

import { refreshAll } from "./refresh";

/** A search goes through so many pages of each list, or 5,000 calls, before it asks whether to go on. */
export const SEARCHED_PAGES = 25;

/** A number, a sign, a character of a script that has no spaces, or else a run of letters. */
const WORD =
  /\p{N}+|[\p{So}\p{sc=Han}\p{sc=Hira}\p{sc=Kana}\p{sc=Thai}]|(?:(?![\p{sc=Han}\p{sc=Hira}\p{sc=Kana}\p{sc=Thai}])\p{L})+/gu;

const APOSTROPHE = /['‘’ʼ`]/gu;
const AFTER_APOSTROPHE = new RegExp(`(?<=\\p{L}\\p{M}*${APOSTROPHE.source})[\\p{L}\\p{M}]+`, "gu");

/** Case, accents and apostrophes do not count. */
function wordsOf(text: string): string[] {
  const plain = text.normalize("NFKD").replace(/\p{M}/gu, "").replace(APOSTROPHE, "");
  return plain.toLowerCase().match(WORD) ?? [];
}

/** A word can also begin after an apostrophe, as in "l'usine". */
function wordsOfTitle(title: string): string[] {
  return [title, ...(title.match(AFTER_APOSTROPHE) ?? [])].flatMap(wordsOf);
}

/** Whether each typed word begins another of a title's words. Numbers and initials must be whole. */
function matches(title: string, typed: string): boolean {
  const [words, sought] = [wordsOfTitle(title), wordsOf(typed)];
  if (sought.length === 0) return title.includes(typed.trim());
  // A short word must not take the only one that a longer fits.
  sought.sort((one, other) => other.length - one.length);
  return sought.every((word) => {
    const isWhole = /\p{N}/u.test(word) || (word.length === 1 && sought.length > 1);
    const nth = isWhole ? words.indexOf(word) : words.findIndex((it) => it.startsWith(word));
    return nth >= 0 && words.splice(nth, 1).length > 0;
  });
}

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

  /** Whether a call is the chosen one, or else has a title that matches. */
  finds(name: string, title: string): boolean {
    return this.call ? name === this.call : matches(title, this.field.value);
  }
}
