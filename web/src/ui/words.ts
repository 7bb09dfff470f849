/** What the player says when it has no live picture to show. */

import type { Status } from "../status";

/** A heading, a sentence, and whether the player is still trying. */
export interface Notice {
  readonly title: string;
  readonly text: string;
  readonly busy: boolean;
}

const trying = (title: string, text: string): Notice => ({ title, text, busy: true });
const stopped = (title: string, text: string): Notice => ({ title, text, busy: false });

export const NOTICES: Record<Exclude<Status, "live">, Notice> = {
  connecting: trying("Connecting", "This takes only a moment."),
  waiting: trying("Waiting for the camera", "You are in. The picture starts when the camera does."),
  reconnecting: trying(
    "The camera is reconnecting",
    "Stay here. The picture comes back by itself.",
  ),
  full: trying(
    "This call is full",
    "Stay on this page, and you will be let in when there is room.",
  ),
  locked: trying(
    "This call is locked",
    "Stay on this page, and you will be let in if the guide unlocks it.",
  ),
  lost: trying("Connection lost", "Check your network. The picture comes back by itself."),
  ended: stopped("The call has ended", "If the camera starts again, you will see it here."),
  denied: stopped(
    "This link does not work",
    "It may have expired or been replaced. Ask your host for a new one.",
  ),
  removed: stopped("You are out of the call", "The guide has removed you."),
  outdated: stopped("This player is out of date", "Reload the page to get the new one."),
  undecodable: stopped("Nothing to show", "This camera sends no video that a browser can play."),
  codec: stopped(
    "This browser cannot play this video",
    "It has no decoder for the camera's codec. Try a recent Chrome or Firefox.",
  ),
  broken: stopped(
    "This device cannot show the call",
    "Its video decoder or graphics keep failing. Close other apps that play video, and reload.",
  ),
  insecure: stopped("This page is not secure", "Browsers play the call only on an https address."),
  unsupported: stopped(
    "This browser is not supported",
    "Open the link in a recent Chrome, Edge, Firefox or Safari.",
  ),
};
