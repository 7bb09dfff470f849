/** How a viewer stands with its call. */
export type Status =
  | "connecting"
  /** In the call, which has no camera yet. */
  | "waiting"
  | "live"
  /** Refused for now. The viewer tries again by itself. */
  | "full"
  /** The camera has left. The viewer stays, in case it comes back. */
  | "ended"
  /** No relay is heard. The viewer keeps trying. */
  | "lost"
  /** The token is missing, wrong or expired. */
  | "denied"
  /** The relay speaks another version of the protocol. */
  | "outdated"
  /** The camera sends no pictures, as the synthetic source does. */
  | "undecodable"
  /** The page is not on HTTPS or localhost, and browsers decode video only there. */
  | "insecure"
  /** The browser lacks WebCodecs, H.264 or WebGL2. */
  | "unsupported";
