/** What the three threads tell each other: the network's, the decoders' and the page's. */

import type { LateTile, LivePicture } from "./decode/pipeline";
import type { Course } from "./decode/wanted";
import type { Limits, Picture, Take, Unit } from "./media";
import type { ReplayCommand, ReplayEvent, Subject } from "./replay/types";
import type { RoomInput, RoomOutput } from "./room/types";
import type { Gaze, Viewport } from "./sphere";
import type { NetStatus, Reason } from "./status";

/** One shard of one relay: somewhere to connect. */
export interface Endpoint {
  readonly relay: number;
  /** Its UDP address, as `host:port`. */
  readonly address: string;
  /** Which of the shards on that address, if they share it. */
  readonly shard?: number;
  readonly web?: {
    /** The name on its certificate, to dial in place of its address. */
    readonly name?: string;
    /** Its certificate's key in hexadecimal, if no authority has signed that. */
    readonly public_key?: string;
    readonly http_port: number;
  };
}

/** How a connection reaches its relay. */
export type Transport = "webtransport" | "websocket";

/**
 * How far the picture is behind the camera. With `auto` the delay follows the link, and keeps the
 * picture smooth. `shortest` is for talking with the person at the camera, and stutters sooner.
 */
export type Delay = "auto" | "shortest";

/** Which call to watch, and how to get in. */
export interface Invitation {
  /** The URL of any relay of the cluster, such as `https://relay.example.com`. */
  readonly relay: string;
  /** The call's name. */
  readonly call: string;
  /** A token with the right to watch it, if the cluster asks for one. */
  readonly token?: string | undefined;
  // Forcing one gains only a way to test it; no gain was measured. Off because the viewer then has
  // no fallback. Turn it on to find out which one a network blocks. See journal/browser-outages.md.
  /** Use only this. If absent: WebTransport where it works, and else a WebSocket. */
  readonly transport?: Transport | undefined;
  // `shortest` gains delay: a median of 109 ms from glass to glass, against 193, on a clean link
  // (journal/earlier-versions.md). Off because it stutters sooner, and gains little on a full link.
  // Turn it on for talking with the person at the camera. See journal/playout.md.
  /** `auto` if absent. */
  readonly delay?: Delay | undefined;
  // Gains a bound on the viewer's traffic. Off because it lowers the picture on a fast link. Turn it
  // on for a metered link. See journal/a-budget-for-each-viewer.md.
  /** The most Mbit/s that it is sent over any 10 s. A lower budget of its token or its call holds too. */
  readonly maxMbps?: number | undefined;
  /** What the others in the call see this viewer called. */
  readonly name?: string | undefined;
  // Gains the guide's controls, which have no figure. Off because most tokens lack that right. Turn
  // it on for whoever leads the call. See journal/room.md.
  /** Whether to act as the guide. The token must give that right. */
  readonly guide?: boolean | undefined;
  // Voices alone spare the site's link the picture, whose base alone is 0.2 to 1 Mbit/s. That mode
  // is off because viewers come to see. Turn it on for a guide beside the camera. See
  // journal/room.md.
  /** With `false` it takes voices alone, as a guide does who shares the camera's uplink. */
  readonly video?: boolean | undefined;
}

/** A relay that a viewer is connected to. */
export interface Relay {
  readonly id: number;
  readonly address: string;
}

/** The camera's uplink. */
export interface Uplink {
  /** In bits a second; 0 until it has been measured. */
  readonly bandwidth: number;
  /** How much of the sphere the camera sends at each level, lowest first. */
  readonly levels: readonly ("none" | "partial" | "whole")[];
}

/** Where and when a movement that the viewer itself animates will end. */
export interface Stop {
  readonly gaze: Gaze;
  readonly inMs: number;
}

/** The state of the network. */
export interface Link {
  /** The relay that sends the picture. */
  readonly relay: Relay | null;
  /** The relay that would take over. */
  readonly standby: Relay | null;
  readonly transport: Transport | undefined;
  /** What the relay reckons that the link can carry, in bits a second. */
  readonly rate: number;
  /** What the camera's uplink carries, once the camera has said. */
  readonly uplink: Uplink | null;
}

export const NO_LINK: Link = {
  relay: null,
  standby: null,
  transport: undefined,
  rate: 0,
  uplink: null,
};

/** The frame and the tiles of a snapshot. */
export interface SnapshotRequest {
  readonly frame: number;
  readonly tiles: readonly number[];
}

/** A snapshot's size in bytes, and then its units. It begins again if the relay changes. */
export type SnapshotOutput =
  { type: "snapshotSize"; size: number } | ({ type: "snapshotUnit" } & Unit);

/** A token, and the ticket that relays have given for it, if any. */
export interface Credentials {
  readonly token: string;
  readonly ticket: string | null;
  /** The relays that an earlier viewer knew. The one that the page names may have died since. */
  readonly endpoints?: readonly Endpoint[];
}

/** From the page to the network's thread. */
export type NetCommand =
  | {
      type: "join";
      module: WebAssembly.Module;
      invitation: Invitation & { replay?: Subject | undefined };
      credentials: Credentials;
      port: MessagePort;
    }
  /** Its times are on the page's clock. */
  | ({
      type: "look";
      limits: Limits;
      stop: Stop | undefined;
      sampledMs: number;
      sentMs: number;
    } & Viewport)
  /** For when the present one is refused, or at once if it has been. */
  | { type: "token"; credentials: Credentials }
  /** Download nothing for as long as the call is in this take. */
  | { type: "suspend"; take: number }
  | { type: "resume" }
  /** Tell the relay that the viewer has left. If the thread lives on, it then joins again. */
  | { type: "leave" | "stepOut" }
  /** The thread is about to be ended. */
  | { type: "stop" }
  | { type: "room"; input: RoomInput }
  | { type: "snapshot"; request: SnapshotRequest }
  | { type: "input"; input: { replay: ReplayCommand } }
  | { type: "turned"; sharpMs: number }
  | { type: "throttle"; rate: number; delayMs: number };

/** From the network's thread to the page. */
export type NetEvent =
  | { type: "status"; status: NetStatus; reason?: Reason | undefined }
  | { type: "ticket"; token: string; ticket: string; endpoints?: readonly Endpoint[] }
  /** The page is a secure context, but its workers are not, and so have no decoders. */
  | { type: "sandboxed" }
  /** What would explain it if no relay were heard, other than the network. */
  | { type: "cause"; cause: string | undefined }
  /** A take has begun while no relay was heard, so the call may have ended meanwhile. */
  | { type: "missed" }
  | { type: "link"; link: Link }
  | { type: "room"; output: RoomOutput }
  | SnapshotOutput
  | { type: "replay"; event: ReplayEvent }
  | { type: "sound"; unit: Unit }
  /** A frame is due now, by the playout clock. */
  | { type: "due"; frame: number };

/** From the network's thread to the decoders', by the port that the page gave each. */
export type MediaMessage =
  | { type: "take"; take: Take }
  /** The units that have arrived since the last message, and the picture that is due now, if any. */
  | { type: "media"; units: Unit[]; picture: Picture | undefined };

/** To the decoders' thread. */
export type DecodeCommand =
  | MediaMessage
  | { type: "listen"; port: MessagePort; relay: string }
  /** A hidden page needs no pictures. */
  | ({ type: "look"; isHidden: boolean } & Viewport & Course)
  /** The canvas has lost its picture, so one that stands must be decoded again. */
  | { type: "redo" }
  /** The page is done with one picture of this take, and returns its memory. */
  | { type: "taken"; take: number | undefined; buffers: ArrayBuffer[] };

/** From the decoders' thread to the page. A take comes this way to stay ahead of its pictures. */
export type DecodeEvent =
  | { type: "take"; take: Take }
  | { type: "decoded"; decoded: LivePicture; limits: Omit<Limits, "pixelsPerDeg"> }
  | { type: "late"; late: LateTile };
