/** The part of a recording's row in which it is shared. */

import { copyOnClick, find, instantiate, List, setText, type View } from "../dom";
import { keep, kept } from "../storage";
import type { Share } from "./api";

/** Where the ids of the latest links that *Watch* has made are kept, and how many. */
const OWN_KEY = "panorelay-own-links";
const MAX_OWN = 200;

const own = kept("localStorage", OWN_KEY)?.split(" ") ?? [];

/** Whether *Watch* has made a link in this browser. */
export const isOwn = ({ id }: Share) => own.includes(id);

export function noteOwn(share: Share): void {
  if (!isOwn(share)) own.unshift(share.id);
  keep("localStorage", OWN_KEY, own.slice(0, MAX_OWN).join(" "));
}

export interface ShareActions {
  share(validS: number): void;
  revoke(share: Share): void;
}

/** Binds a row's button and panel, and returns the list of its links. */
export function bindShares(row: HTMLElement, actions: ShareActions): List<Share> {
  const [button, panel] = [find(row, ".share"), find(row, ".shares")];
  button.onclick = () => {
    panel.hidden = !panel.hidden;
    button.ariaExpanded = String(!panel.hidden);
  };
  find(panel, ".make").onclick = ({ detail: clicks }) => {
    if (clicks < 2) actions.share(Number(find<HTMLSelectElement>(panel, "select").value));
  };
  return new List(
    find(panel, ".links"),
    (share) => share.id,
    (share) => viewOf(share, actions),
  );
}

function viewOf(share: Share, actions: ShareActions): View<Share> {
  const element = instantiate("share");
  copyOnClick(find(element, ".copy"), () => find(element, "code").textContent);
  find(element, ".revoke").onclick = () => actions.revoke(share);
  const show = ({ link, expires_s, partial }: Share) => {
    const format = { dateStyle: "medium", timeStyle: "short" } as const;
    const own = isOwn(share) ? "Yours, from Watch, until" : "Until";
    const start = share.of_reports ? "The links in this call's reports, until" : own;
    const until = `${start} ${new Date(1000 * expires_s).toLocaleString(undefined, format)}`;
    setText(element, "span", partial ? `${until}, without the parts added since` : until);
    setText(element, "code", link);
  };
  return { element, show };
}
