/** All that plays recordings. The player loads it only when it is needed. */

export { bindReplay, replayOn } from "./controls";
export type { Gap, TakeSpan } from "./timeline";
export { Replay, type ReplayInvitation } from "./viewer";
