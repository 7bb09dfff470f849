/** One call's card: its state, what to enter in the camera, and its links. */

import { type Call, sentence } from "./api";
import { copyOnClick, find, instantiate, setText, type View } from "./dom";

type Protocol = "rtmp" | "rtmps" | "srt";

const STATES = {
  starting: "Camera connecting",
  live: "Live",
  reconnecting: "Camera reconnecting",
  ended: "No camera",
};

const PROTOCOLS: Record<Protocol, string> = {
  rtmp: "Every camera has RTMP, but it is not encrypted. If the app has only one field, add a slash and the key to the URL.",
  rtmps: "Encrypted. If the app has only one field, add a slash and the key to the URL.",
  srt: "Best on a poor link, and carries HEVC. The key is the stream ID; set no passphrase.",
};

/** What only the owner can do. */
export interface Actions {
  loadCodes(): void;
  end(): void;
  remove(): void;
}

export class CallCard implements View<Call> {
  readonly element = instantiate<HTMLDetailsElement>("call");
  private protocol: Protocol = "rtmp";

  /** Without `actions` it is the guide's card. */
  constructor(
    private call: Call,
    open: boolean,
    replaceLink: () => void,
    private readonly actions?: Actions,
  ) {
    const { element } = this;
    element.open = open;
    element.ontoggle = () => element.open && actions?.loadCodes();
    for (const radio of element.querySelectorAll("input")) {
      radio.name = `protocol-${call.name}`;
      radio.onchange = () => {
        this.protocol = radio.value as Protocol;
        this.show(this.call);
      };
    }
    copyOnClick(find(element, ".url button"), () => this.call[`${this.protocol}_url`]);
    copyOnClick(find(element, ".key button"), () => this.call.stream_key);
    copyOnClick(find(element, ".guide button"), () => this.call.guide_link);
    copyOnClick(find(element, ".viewer button"), () => this.call.viewer_link);
    find(element, ".talk").hidden = Boolean(actions);
    find(element, ".replace").onclick = replaceLink;
    find(element, ".end").onclick = () => actions?.end();
    find(element, ".delete").onclick = () => actions?.remove();
    find(element, ".guide").hidden = find(element, ".delete").hidden = !actions;
  }

  show(call: Call): void {
    // Lists have no QR codes, and the one on show may be of a link that has been replaced.
    if (!call.viewer_qr && call.viewer_link !== this.call.viewer_link) this.actions?.loadCodes();
    this.call = call;
    const { element, protocol } = this;
    const state = call.camera?.state ?? "ended";
    element.dataset.state = state;
    setText(element, "h2", call.title);
    setText(
      element,
      ".state",
      STATES[state] + (state === "live" && call.record ? " · recording" : ""),
    );
    setText(element, ".problem", call.camera?.problem ? sentence(call.camera.problem) : "");
    setText(element, ".url code", call[`${protocol}_url`]);
    setText(element, ".key code", call.stream_key);
    const distrusted = protocol === "rtmps" && call.self_signed;
    const warning = distrusted ? " A camera may refuse this server's self-signed certificate." : "";
    setText(element, ".protocol", PROTOCOLS[protocol] + warning);
    setText(element, ".terms", terms(call));
    find(element, ".end").hidden = !this.actions || state === "ended";
    find<HTMLAnchorElement>(element, ".talk").href = call.talk_link;
    for (const who of ["guide", "viewer"] as const) {
      find<HTMLAnchorElement>(element, `.${who} a`).href = call[`${who}_link`];
      const [image, svg] = [find<HTMLImageElement>(element, `.${who} img`), call[`${who}_qr`]];
      const source = svg && `data:image/svg+xml,${encodeURIComponent(svg)}`;
      if (source && image.src !== source) image.src = source;
    }
  }
}

function terms({ camera, expires_s, self_signed }: Call): string {
  const expiry = new Date(expires_s * 1000).toLocaleDateString(undefined, { dateStyle: "medium" });
  const sentences = [`The key and the links work until ${expiry}.`];
  if (camera?.state === "live") {
    sentences.unshift(`The camera sends ${camera.input}, tiled up to ${camera.width} wide.`);
  }
  if (self_signed) {
    sentences.push(
      "They work on this network only, and each browser warns once: choose Advanced, then Proceed.",
    );
  }
  return sentences.join(" ");
}
