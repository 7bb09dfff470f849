/**
 * What only `panorelay serve` knows of a call, such as its title. On any other relay the requests
 * fail, and the page does without.
 */

import { instantiate } from "../dom";
import type { Notices, ViewerElement } from "../index";
import { Api, type Call, type CallSummary, DELETED } from "../owner/api";

export function followServer(player: ViewerElement): void {
  const api = new Api(player.getAttribute("token") ?? "");
  const forViewer = `viewer/${encodeURIComponent(player.getAttribute("call") ?? "")}`;
  const reopen = player.appendChild(instantiate("reopen"));
  let requests = 0;
  const refresh = async () => {
    const request = ++requests;
    const mayReopen = player.hasAttribute("guide") && player.viewer?.reason === "closed";
    reopen.hidden = true;
    try {
      const call = await api.request<CallSummary & Partial<Call>>(
        "GET",
        mayReopen ? "guide" : forViewer,
      );
      if (request < requests) return;
      document.title = `${call.title} · panorelay`;
      player.setAttribute("call-title", call.title);
      player.notices = call.record ? { waiting: { text: RECORDED } } : {};
      reopen.hidden = call.closed_by !== "guide";
    } catch (error) {
      if ((error as Error).message === DELETED) player.notices = WHEN_DELETED;
    }
  };
  reopen.onclick = () =>
    api
      .request("POST", "guide/open")
      .catch((error: Error) => alert(error.message))
      .finally(refresh);
  let seen: string = "connecting";
  player.viewer?.on("change", () => {
    const standing = player.viewer?.reason ?? player.viewer?.status ?? seen;
    if (standing !== seen) void refresh();
    seen = standing;
  });
  void refresh();
}

const RECORDED = "You are in. The call begins when the camera starts, and it will be recorded.";
const deleted = { title: "This call has been deleted", text: "Its links no longer work." };
const WHEN_DELETED: Notices = {
  revoked: deleted,
  replaced: deleted,
  expired: deleted,
  closed: deleted,
  ended: deleted,
};
