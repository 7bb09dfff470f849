/** What the page and its worker tell each other. */

import type { Picture } from "../core/screen";
import type { Fov, Gaze } from "../core/sphere";
import type { Take, Unit } from "../core/unit";
import type { Status } from "../status";

/** How a connection reaches its relay. */
export type Transport = "webtransport" | "websocket";

/** Which call to watch, and how to get in. */
export interface Invitation {
  /** The URL of any relay of the cluster, such as `https://relay.example.com`. */
  readonly relay: string;
  /** The call's name. */
  readonly call: string;
  /** A token with the right to watch it, if the cluster asks for one. */
  readonly token?: string | undefined;
  /** Use only this. If absent: WebTransport where it works, and else a WebSocket. */
  readonly transport?: Transport | undefined;
}

/** A relay that a viewer is connected to. */
export interface Relay {
  readonly id: number;
  readonly address: string;
}

/** The state of the network. */
export interface Link {
  /** The relay that sends the picture. */
  readonly relay: Relay | undefined;
  /** The relay that would take over. */
  readonly standby: Relay | undefined;
  readonly transport: Transport | undefined;
  /** What the link seems able to carry, in bits a second. */
  readonly rate: number;
}

/** From the page to the worker. */
export type Order =
  | { readonly type: "join"; readonly invitation: Invitation }
  | { readonly type: "look"; readonly gaze: Gaze; readonly fov: Fov; readonly decoders: number }
  | { readonly type: "turned"; readonly sharpMs: number }
  | { readonly type: "throttle"; readonly rate: number; readonly delayMs: number };

/** From the worker to the page. */
export type News =
  | { readonly type: "status"; readonly status: Status }
  | { readonly type: "link"; readonly link: Link }
  | { readonly type: "take"; readonly take: Take }
  | { readonly type: "units"; readonly units: readonly Unit[] }
  /** It is due now, and its units have been sent. */
  | { readonly type: "picture"; readonly picture: Picture };
