/** How a viewer stands with its call, from what its relays say and from what is drawn. */

/** What the Rust viewer knows. */
export type NetStatus =
  | "connecting"
  /** In the call, which has no camera yet. */
  | "waiting"
  | "live"
  /** The camera has dropped out without ending the call. */
  | "reconnecting"
  /** Refused for now. The viewer tries again by itself. */
  | "full"
  /** The guide has locked the call, and is shown that this viewer asks to come in. */
  | "locked"
  /** The guide has not let this viewer in. It goes on asking, in case that changes. */
  | "declined"
  /** The camera has left, or the call has been closed. The viewer stays, in case it goes on. */
  | "ended"
  /** No relay is heard. The viewer keeps trying. */
  | "lost"
  /** The token is missing, wrong, expired or withdrawn. */
  | "denied"
  /** The guide has put this viewer out of the call, and may undo that. */
  | "removed"
  /** The relay speaks another version of the protocol. */
  | "outdated";

/**
 * Why a token is `denied`; with `ended`, that the owner or the guide has closed the call; or with
 * `full`, that the token's viewer has too many other windows open.
 */
export type Reason = "expired" | "revoked" | "replaced" | "closed" | "busy";

/** Why a call cannot be shown here, however well it arrives. Nothing is downloaded meanwhile. */
export type Obstacle =
  /** The camera sends no pictures, as the synthetic source does. */
  | "undecodable"
  /** The browser has no decoder for the camera's codec. */
  | "codec"
  /** Pictures arrive, but decoding or drawing them fails. */
  | "broken"
  /** The site's policy, its proxy or the relay's address stops the player. `cause` says which. */
  | "blocked"
  /** The page is not on HTTPS or localhost, and browsers decode video only there. */
  | "insecure"
  /** The browser lacks WebCodecs, WebAssembly or WebGL2. */
  | "unsupported";

/** It is `live` only while new frames are being drawn. */
export type Status = NetStatus | Obstacle;

/** A picture that has stood this long beyond a frame interval is no longer live. */
const STALE_MS = 2500;
/** After this long, the device has had time to replace any decoder, and is given up on. */
const BROKEN_MS = 8000;

/** All that the status depends on. */
export interface Standing {
  readonly net: NetStatus;
  readonly obstacle: Obstacle | undefined;
  /** Whether any frame has been drawn since the network last became live. */
  readonly hasDrawn: boolean;
  /** How late the next frame is, counting only time in which it could have been drawn. */
  readonly lateMs: number;
}

export function statusOf({ net, obstacle, hasDrawn, lateMs }: Standing): Status {
  if (net !== "live" && net !== "connecting" && net !== "lost") return net;
  if (obstacle) return obstacle;
  if (net !== "live") return net;
  if (lateMs > BROKEN_MS) return "broken";
  return hasDrawn && lateMs < STALE_MS ? "live" : "connecting";
}
