/** The calls that have been deleted in this browser. The API lists none, although their visits last. */

import { find } from "../dom";
import { keep, kept } from "../storage";
import type { Call } from "./api";
import { visitLink } from "./visit";

const KEY = "panorelay-deleted-calls";
/** For how long a visit is kept. */
const KEPT_MS = 30 * 86_400_000;

interface Deleted {
  readonly name: string;
  readonly title: string;
  readonly atMs: number;
}

/** Lists them, each with a link to its visits, after noting one more if that is given. */
export function showDeleted(call?: Call): void {
  const stored: Deleted[] = JSON.parse(kept("localStorage", KEY) ?? "[]");
  const calls = stored.filter((it) => Date.now() - it.atMs < KEPT_MS);
  if (call) calls.unshift({ name: call.name, title: call.title, atMs: Date.now() });
  keep("localStorage", KEY, JSON.stringify(calls));
  const linkTo = ({ name, title }: Deleted) =>
    Object.assign(document.createElement("a"), { href: visitLink(name), textContent: title });
  find(document, "#deleted div").replaceChildren(...calls.map(linkTo));
  find(document, "#deleted").hidden = calls.length === 0;
}
