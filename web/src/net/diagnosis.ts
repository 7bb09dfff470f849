/** Tells a page that is set up wrongly from a network that is down. */

import { onForbiddenOrigin, policyLacks } from "../policy";

/** Follows a viewer's attempts until its first connection opens, which shows that the setup works. */
export class Diagnosis {
  private readonly forbidden = new Set<string>();
  /** What last answered at the address that the page named. */
  private answerer: "nobody" | "relay" | "other" = "nobody";
  private hasConnected = false;

  /** `report` is given what would explain it if no relay were heard, or else undefined. */
  constructor(
    private readonly relay: string,
    private readonly report: (cause: string | undefined) => void,
  ) {
    onForbiddenOrigin((origin) => {
      this.forbidden.add(origin);
      report(this.cause);
    });
  }

  /** Takes the outcome of a request for `entry` there. One that failed has no status. */
  async onProbed(isRelay: boolean, status: number | undefined): Promise<void> {
    if (this.hasConnected) return;
    // A proxy whose relay is down answers with 502 or the like.
    const isAnswered = status === undefined ? await this.isAnsweredUnreadably() : status < 500;
    this.answerer = isRelay ? "relay" : isAnswered ? "other" : "nobody";
    this.report(this.cause);
  }

  onOpened(): void {
    if (!this.hasConnected) this.report(undefined);
    this.hasConnected = true;
  }

  /** An answer without a relay's CORS header looks like a failure of the network. */
  private isAnsweredUnreadably(): Promise<boolean> {
    const options = { mode: "no-cors", cache: "no-store", credentials: "omit" } as const;
    return fetch(new URL("entry", this.relay), options).then(Boolean, () => false);
  }

  private get cause(): string | undefined {
    const { forbidden, answerer, relay } = this;
    if (this.hasConnected) return undefined;
    if (forbidden.has(new URL(relay).origin) || (forbidden.size > 0 && answerer === "relay")) {
      return policyLacks([...forbidden].sort().join(" "), "connect-src");
    }
    return {
      nobody: undefined,
      other: `What answers at ${relay} is not a relay. Check that address, and any proxy in front of the relay.`,
      relay: `The relay at ${relay} answers, but neither WebTransport nor a WebSocket gets through. A proxy or a firewall is in the way.`,
    }[answerer];
  }
}
