/** One call's card: its state, what to enter in the camera, and its links. */

import { copyOnClick, find, instantiate, setText, type View } from "../dom";
import type { GoLive } from "../live/go-live";
import { type Call, type Limits, sentence } from "./api";
import { refreshAll } from "./refresh";
import { visitLink } from "./visit";

type Protocol = "rtmp" | "rtmps" | "srt" | "whip";

const STATES = {
  starting: "Camera connecting",
  live: "Live",
  reconnecting: "Camera reconnecting",
  ended: "No camera",
  closed: "Ended",
  unknown: "State unknown",
};

const PROTOCOLS: Record<Protocol, string> = {
  rtmp: "Every camera has RTMP, but it is not encrypted. If the app has only one field, add a slash and the key to the URL.",
  rtmps: "Encrypted. If the app has only one field, add a slash and the key to the URL.",
  srt: "Encrypted, best on a poor link, and carries HEVC. The URL is enough, unless the app asks for the other two.",
  whip: "For OBS and other WebRTC senders. Encrypted, with the least delay. The key is its bearer token.",
};

/** The server's words for a picture that it refuses for its proportions alone. */
const NOT_A_SPHERE = "twice as wide as it is high";

const SPHERE_TAKEN = "The call now takes that picture for a whole sphere. Start the camera again.";

const NOT_LOADED = "That part of the page has not loaded. Reload the page, and try again.";

/** What a card's buttons do. */
export interface Actions {
  replaceLink(): void;
  close(): void;
  open(): void;
  /** What only the owner can do. */
  readonly owner?: {
    loadCodes(): void;
    rename(title: string): void;
    showRecordings(call: Call): void;
    remove(call: Call): void;
    openReport(): void;
    limit(change: Partial<Limits>): void;
  };
}

export class CallCard implements View<Call> {
  readonly element = instantiate<HTMLDetailsElement>("call");
  private protocol: Protocol = "rtmp";
  /** The links whose QR codes are on show. */
  private coded = "";
  private live: GoLive | undefined;

  constructor(
    private call: Call,
    open: boolean,
    private readonly actions: Actions,
  ) {
    const { element } = this;
    element.open = open;
    element.ontoggle = () => this.renewCodes();
    for (const radio of element.querySelectorAll<HTMLInputElement>("[type=radio]")) {
      radio.name = `protocol-${call.name}`;
      radio.onchange = () => {
        this.protocol = radio.value as Protocol;
        this.showKeyAndLinks();
      };
    }
    for (const field of element.querySelectorAll(".field")) {
      copyOnClick(find(field, "button"), () => find(field, "code").textContent);
    }
    copyOnClick(find(element, ".guide button"), () => this.call.guide_link);
    copyOnClick(find(element, ".viewer button"), () => this.call.viewer_link);
    for (const input of this.limitFields()) {
      input.onchange = () => {
        const value = input.value === "" ? null : input.valueAsNumber;
        if (input.reportValidity()) actions.owner?.limit({ [input.name]: value });
      };
    }
    const projection = find<HTMLInputElement>(element, ".projection");
    projection.onchange = () => this.declareSphere(projection.checked);
    find(element, ".sphere").onclick = () => this.declareSphere(true);
    find(element, ".send").onclick = () => this.goLive().catch(() => alert(NOT_LOADED));
    find(element, ".limits").hidden = !actions.owner;
    for (const name of ["its-recordings", "rename", "visits"]) {
      find(element, `.${name}`).hidden = !actions.owner;
    }
    find(element, ".rename").onclick = () => actions.owner?.rename(this.call.title);
    find(element, ".its-recordings").onclick = () => actions.owner?.showRecordings(this.call);
    find(element, ".talk").hidden = Boolean(actions.owner);
    find(element, ".replace").onclick = actions.replaceLink;
    // One button does both, so that the keyboard's focus stays on it.
    find(element, ".end").onclick = () => (this.call.closed_by ? actions.open() : actions.close());
    find(element, ".delete").onclick = () => actions.owner?.remove(this.call);
    find(element, ".all-notes").onclick = () => actions.owner?.openReport();
    find(element, ".all-notes").hidden = !actions.owner;
    find(element, ".guide").hidden = find(element, ".delete").hidden = !actions.owner;
  }

  /** Whether *Go live* is open. */
  get isInUse(): boolean {
    return this.live?.element.hidden === false;
  }

  /** Closes *Go live*, which stops its broadcast and frees its camera. */
  closeLive(): void {
    if (this.isInUse) this.live?.close();
  }

  show(call: Call, isCurrent = true): void {
    this.call = call;
    this.showState(isCurrent ? call : undefined);
    this.showKeyAndLinks();
    for (const input of this.limitFields()) {
      const isBeingTyped = input === document.activeElement;
      if (!isBeingTyped) input.value = String(call[input.name as keyof Limits] ?? "");
    }
    find<HTMLInputElement>(this.element, ".projection").checked = Boolean(call.projection);
    find(this.element, ".send").hidden = !call.whip_url || this.isInUse;
    this.live?.show(call);
    if (isCurrent) this.renewCodes();
  }

  private declareSphere(isSphere: boolean): void {
    this.actions.owner?.limit({ projection: isSphere ? "equirectangular" : null });
  }

  private async goLive(): Promise<void> {
    const button = find(this.element, ".send");
    const { GoLive } = await import("../live/go-live");
    this.live ??= new GoLive(this.call, {
      declareSphere: this.actions.owner && (() => this.declareSphere(true)),
      refresh: refreshAll,
      onClose: () => {
        button.hidden = false;
        button.focus();
      },
    });
    find(this.element, ".columns").before(this.live.element);
    this.live.open();
    button.hidden = true;
  }

  private limitFields(): Iterable<HTMLInputElement> {
    return this.element.querySelectorAll<HTMLInputElement>(".limits [type=number]");
  }

  /** Shows all that changes without this page's doing. Without `current`, none of it is known. */
  private showState(current: Call | undefined): void {
    const { element, call } = this;
    const { camera, closed_by, locked } = current ?? {};
    const running = camera?.state === "ended" ? undefined : camera?.state;
    const state = !current ? "unknown" : closed_by ? "closed" : (running ?? "ended");
    const isRecording = state === "live" && typeof camera?.saved === "number";
    const mayOpen = Boolean(this.actions.owner) || closed_by === "guide";
    element.dataset.state = state;
    setText(element, "h2", call.title);
    setText(element, ".state", STATES[state] + (isRecording ? " · recording" : ""));
    setText(element, ".record", call.record ? "Records" : "Does not record");
    find(element, ".record").hidden = isRecording;
    find(element, ".locked").hidden = !locked;
    const problem = camera?.problem && !closed_by ? sentence(camera.problem) : "";
    const isMisfit = problem.includes(NOT_A_SPHERE);
    const isMended = isMisfit && Boolean(call.projection);
    setText(element, ".problem", isMended ? "" : problem);
    find(element, ".troubled").hidden = !problem || isMended;
    find(element, ".sphere").hidden = !isMisfit || isMended || !this.actions.owner;
    const closed = `The ${closed_by} has ended this call. No camera is let in until ${mayOpen ? "you open" : "the owner opens"} it again.`;
    const lock = "This call is locked. Newcomers must be let in by the guide.";
    setText(element, ".note", closed_by ? closed : isMended ? SPHERE_TAKEN : locked ? lock : "");
    setText(element, ".holding", state === "live" ? limitsInForce(call) : "");
    setText(element, ".terms", terms(call, state === "live"));
    setText(element, ".end", closed_by ? "Open again" : "End now");
    find(element, ".end").hidden = closed_by ? !mayOpen : !current;
    find(element, ".end").classList.toggle("primary", Boolean(closed_by));
  }

  /** Lists have no QR codes, and those on show may be of links that have been replaced. */
  private renewCodes(): void {
    if (this.element.open && this.coded !== linksOf(this.call)) this.actions.owner?.loadCodes();
  }

  private showKeyAndLinks(): void {
    const { element, protocol, call } = this;
    if (call.viewer_qr) this.coded = linksOf(call);
    setText(element, ".url code", call[`${protocol}_url`] ?? "No ingest has joined the cluster");
    const srt = new URLSearchParams(protocol === "srt" ? call.srt_url?.split("?")[1] : "");
    setText(element, ".key span", srt.has("streamid") ? "Stream ID" : "Stream key");
    setText(element, ".key code", srt.get("streamid") ?? call.stream_key);
    setText(element, ".passphrase code", srt.get("passphrase") ?? "");
    find(element, ".passphrase").hidden = !srt.has("passphrase");
    const distrusted = ["rtmps", "whip"].includes(protocol) && call.self_signed;
    const warning = distrusted ? " A camera may refuse this server's self-signed certificate." : "";
    setText(element, ".protocol", PROTOCOLS[protocol] + warning);
    find<HTMLAnchorElement>(element, ".visits").href = visitLink(call.name);
    find<HTMLAnchorElement>(element, ".talk").href = call.talk_link;
    for (const who of ["guide", "viewer"] as const) {
      find<HTMLAnchorElement>(element, `.${who} a`).href = call[`${who}_link`];
      const [image, svg] = [find<HTMLImageElement>(element, `.${who} img`), call[`${who}_qr`]];
      const source = svg && `data:image/svg+xml,${encodeURIComponent(svg)}`;
      if (source && image.src !== source) image.src = source;
    }
  }
}

const linksOf = (call: Call) => call.guide_link + call.viewer_link;

/** How a live call's limits stand. A budget holds at once, and a width only from the camera's next connection. */
function limitsInForce({ max_mbps, width, camera }: Call): string {
  const budget = max_mbps ? `Each viewer is now held to ${max_mbps} Mbit/s. ` : "";
  const isWider = width && camera && camera.width > width;
  const what = isWider
    ? `The picture is still ${camera.width} pixels around: the limit`
    : "A new width";
  return `${budget}${what} holds from the camera's next connection.`;
}

function terms({ camera, expires_s, self_signed }: Call, isLive: boolean): string {
  const expiry = new Date(expires_s * 1000).toLocaleDateString(undefined, { dateStyle: "medium" });
  const sentences = [`The key and the links work until ${expiry}.`];
  if (camera && isLive) {
    sentences.unshift(`The camera sends ${camera.input}, tiled up to ${camera.width} wide.`);
  }
  if (self_signed) {
    sentences.push(
      "They work on this network only, and each browser warns once: choose Advanced, then Proceed.",
    );
  }
  return sentences.join(" ");
}
