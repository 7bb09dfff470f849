/** One recording's row. */

import { find, instantiate, setText, type View } from "../dom";
import { clock } from "../replay/words";
import { type Recording, type Share, sentence } from "./api";
import { bindShares, isOwn, noteOwn, type ShareActions } from "./shares";
import { visitLink } from "./visit";

/** For how long the link works that *Watch* makes. */
const WATCH_S = 86_400;

interface Actions extends ShareActions {
  shareWithOwner(validS: number): Promise<Share>;
  makeFile(): void;
  openReport(): void;
  remove(which: string): void;
}

export class RecordingRow implements View<Recording> {
  readonly element = instantiate("recording");
  private readonly shares: ReturnType<typeof bindShares>;
  /** The link that *Watch* has made, while it is good for the whole recording and for long enough. */
  private own: Share | undefined;

  constructor(actions: Actions) {
    find(this.element, ".watch").onclick = () => this.watch(actions);
    this.shares = bindShares(this.element, actions);
    find(this.element, ".report").onclick = actions.openReport;
    find(this.element, ".export").onclick = actions.makeFile;
    find(this.element, ".delete").onclick = () =>
      actions.remove(find(this.element, ".hint").textContent);
  }

  /** Opens the recording by a listed link, so that any which is copied from there can be revoked. */
  private watch(actions: Actions): void {
    // A browser opens a tab only during a click.
    const tab = window.open() ?? undefined;
    const share = this.own ? Promise.resolve(this.own) : actions.shareWithOwner(WATCH_S);
    share.then(
      (made) => {
        noteOwn(made);
        if (tab) tab.opener = null;
        (tab ?? window).location.assign(made.link);
      },
      () => tab?.close(),
    );
  }

  show(
    { call, title, began_ms, seconds, ended, whole, export: file, shares }: Recording,
    isCurrent: boolean,
  ): void {
    const { element } = this;
    const began = new Date(began_ms).toLocaleString(undefined, {
      dateStyle: "medium",
      timeStyle: "short",
    });
    setText(element, "strong", title);
    find<HTMLAnchorElement>(element, ".details").href = visitLink(call, began_ms);
    setText(
      element,
      ".hint",
      `${began} · ${clock(seconds)}${ended ? "" : isCurrent ? " so far" : " or more"}`,
    );
    const missing = whole
      ? ""
      : `Part of it is ${ended ? "" : "still being saved, or "}out of reach.`;
    setText(element, ".problem", file?.state === "failed" ? sentence(file.error) : missing);
    setText(element, ".notes", file?.state === "ready" ? file.notes.map(sentence).join(" ") : "");

    const isGood = (it: Share) => !it.partial && it.expires_s > Date.now() / 1000 + WATCH_S / 2;
    this.own = shares.find((it) => isOwn(it) && isGood(it));
    setText(element, ".share", shares.length > 0 ? `Shared (${shares.length})` : "Share");
    this.shares.show(shares);

    const [button, link] = [
      find<HTMLButtonElement>(element, ".export"),
      find<HTMLAnchorElement>(element, "a[download]"),
    ];
    button.disabled = file?.state === "working";
    setText(element, ".export", button.disabled ? "Making the MP4…" : "Make an MP4");
    // The server neither exports nor deletes what is still being recorded.
    find(element, ".delete").hidden = !ended;
    link.hidden = file?.state !== "ready";
    button.hidden = !ended || !isCurrent || !link.hidden;
    if (file?.state === "ready") {
      // A proxy may have put the relay under a path.
      link.href = file.url.slice(file.url.lastIndexOf("/download/") + 1);
      setText(element, "a[download]", `Download (${Math.ceil(file.bytes / 1e6)} MB)`);
    }
  }
}
