/** What the player says when it has no live picture to show. */

import type { Reason, Status } from "../status";

/** A heading, a sentence, and whether the player is still trying. */
export interface Notice {
  readonly title: string;
  readonly text: string;
  readonly busy: boolean;
}

/** For some statuses and reasons, the parts of their notices that a page words for itself. */
export type Notices = Partial<Record<Status | Reason, Partial<Notice>>>;

const trying = (title: string, text: string): Notice => ({ title, text, busy: true });
const stopped = (title: string, text: string): Notice => ({ title, text, busy: false });

const NOTICES: Record<Exclude<Status, "live"> | Reason, Notice> = {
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
  busy: trying(
    "This link is open in too many windows",
    "Close one of the others, and this page joins the call.",
  ),
  locked: trying(
    "This call is locked",
    "You are asking to come in. Stay on this page until the guide answers.",
  ),
  lost: trying(
    "Connection lost",
    "This device is offline, or the server does not answer. This page keeps trying.",
  ),
  ended: stopped("The call has ended", "If the camera starts again, you will see it here."),
  closed: stopped("The call has ended", "If it is opened again, this page joins it."),
  denied: stopped(
    "This link does not work",
    "Open the whole link, or ask your host for a new one.",
  ),
  expired: stopped("This link does not work", "It has expired. Ask your host for a new one."),
  replaced: stopped(
    "This link does not work",
    "It has been replaced. Ask your host for the new one.",
  ),
  revoked: stopped("This link does not work", "It has been withdrawn."),
  removed: stopped(
    "You are out of the call",
    "The guide has removed you. If the guide lets you back in, this page joins again.",
  ),
  declined: stopped(
    "You were not let in",
    "The guide has declined. If the guide lets you in after all, this page joins.",
  ),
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
  blocked: stopped("The call cannot be shown on this page", ""),
  insecure: stopped(
    "This page is not secure",
    "Browsers play the call only on an https address, and in a frame only if the page around it has one too.",
  ),
  unsupported: stopped(
    "This browser is not supported",
    "Open the link in a recent Chrome, Edge, Firefox or Safari.",
  ),
};

/** What differs for someone who has no picture, as the guide beside the camera has not. */
const TEXTS_WITHOUT_VIDEO: Partial<Record<Status | Reason, string>> = {
  waiting: "The call begins when the camera's live stream starts.",
  reconnecting: "Viewers have no picture until it is back.",
  ended: "It begins again if the camera does.",
};

export function noticeOf(status: Exclude<Status, "live"> | Reason, hasVideo: boolean): Notice {
  const text = hasVideo ? undefined : TEXTS_WITHOUT_VIDEO[status];
  return { ...NOTICES[status], ...(text && { text }) };
}
