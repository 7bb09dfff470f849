/** Keeps a viewer's ticket, so that it is the same participant after a reload. */

import type { Credentials, NetEvent } from "../messages";
import { forget, keep, kept } from "../storage";

/** The prefixes of this page's viewers. Two that have one link are still two participants. */
const inUse = new Set<string>();

/** What a token says of itself, if it can be read. Nothing here checks its signature. */
export function claimsOf(token: string | null): { exp?: number; viewer?: string } {
  try {
    return JSON.parse(atob(String(token?.split(".")[1]).replaceAll("-", "+").replaceAll("_", "/")));
  } catch {
    return {};
  }
}

/**
 * Each tab has a ticket of its own. While the guide has muted or removed a viewer, its ticket is
 * also the one that a new tab with that link starts from. After a removal, so does one that reloads.
 */
export class TicketStore {
  private prefix: string;
  private latest: { key: string; ticket: string } | undefined;
  private isRestricted = false;
  private isRemoved = false;

  constructor(call: string, life: AbortSignal) {
    this.prefix = `panorelay:ticket:${call}:`;
    while (inUse.has(this.prefix)) this.prefix += ":";
    inUse.add(this.prefix);
    life.addEventListener("abort", () => inUse.delete(this.prefix));
  }

  /** A token with the ticket that it got before, if any. */
  credentials(token: string): Credentials {
    const key = this.keyOf(token);
    const shared = kept("localStorage", key);
    const removed = kept("localStorage", `${key}:removed`);
    const ticket = removed ?? kept("sessionStorage", key) ?? shared;
    if (ticket && !this.latest) {
      [this.latest, this.isRemoved] = [{ key, ticket }, ticket === removed];
      this.isRestricted = this.isRemoved || ticket === shared;
    }
    return { token, ticket };
  }

  onEvent(event: NetEvent): void {
    const wasRestricted = this.isRestricted;
    if (event.type === "ticket")
      this.latest = { key: this.keyOf(event.token), ticket: event.ticket };
    else if (event.type === "room" && event.output.type === "room")
      this.isRestricted = event.output.view.muted;
    else if (event.type === "status" && ["removed", "declined"].includes(event.status))
      this.isRestricted = true;
    else return;
    if (!this.latest || (event.type !== "ticket" && wasRestricted === this.isRestricted)) return;
    const { key, ticket } = this.latest;
    keep("sessionStorage", key, ticket);
    if (this.isRestricted) keep("localStorage", key, ticket);
    else if (wasRestricted) forget("localStorage", key);
  }

  /** Relays call a declined knock a removal. This tells the two apart after a reload, and in another tab. */
  recallKnock(event: NetEvent): NetEvent {
    if (event.type !== "status" || !this.latest) return event;
    const key = `${this.latest.key}:declined`;
    if (event.status === "declined") keep("localStorage", key, "yes");
    if (event.status === "live" || event.status === "waiting") {
      forget("localStorage", key);
      if (this.isRemoved) forget("localStorage", `${this.latest.key}:removed`);
      this.isRemoved = false;
    }
    if (event.status !== "removed") return event;
    if (kept("localStorage", key)) return { ...event, status: "declined" };
    this.isRemoved = keep("localStorage", `${this.latest.key}:removed`, this.latest.ticket);
    return event;
  }

  /** A ticket is good only with its token, which the end of its signature tells from any other. */
  private keyOf(token: string): string {
    return this.prefix + token.slice(-16);
  }
}
