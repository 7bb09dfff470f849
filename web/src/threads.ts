/** Starts a viewer's two workers, and knows why if the page that it is on stops them. */

import { cleanInvitation, cleanText } from "./clean";
import decodeScript from "./decode/worker?script";
import { loadModule, relayUrl, startWorker } from "./loading";
import type {
  Credentials,
  DecodeCommand,
  DecodeEvent,
  Invitation,
  NetCommand,
  NetEvent,
} from "./messages";
import netScript from "./net/worker?script";
import { Blocked } from "./policy";
import type { Subject } from "./replay/types";
import { TicketStore } from "./room/ticket";

/** A worker, and what it may be told. */
interface Thread<Command> {
  postMessage(command: Command, transfer?: Transferable[]): void;
}

/** What a replay's threads have in place of a live call's. */
export interface Variant {
  readonly decodeScript: string;
  readonly wasmUrl: URL;
  readonly replay: Subject;
}

/** The network's thread and the decoders'. They end when `life` aborts. */
export class Threads {
  net: Thread<NetCommand> | undefined;
  decoder: Thread<DecodeCommand> | undefined;
  /** The token that the viewer is in by, and its latest ticket. */
  seat: Credentials | undefined;
  private tickets: TicketStore | undefined;
  private readonly causes: { workers?: string; module?: string; dial?: string } = {};
  private isLost = false;

  constructor(
    private readonly life: AbortSignal,
    private readonly onEvent: (event: NetEvent | DecodeEvent) => void,
    private readonly variant?: Variant,
  ) {}

  /** What the site must change for them to work, if anything. A `cause` event tells of a change. */
  get cause(): string | undefined {
    const { workers, module, dial } = this.causes;
    return workers ?? module ?? (this.isLost ? dial : undefined);
  }

  start(given: Invitation): void {
    try {
      const invitation = cleanInvitation(given, relayUrl(given.relay, location.href));
      const { port1, port2 } = new MessageChannel();
      this.net = this.spawn(netScript, (event: NetEvent) => this.onNetEvent(event));
      this.decoder = this.spawn(this.variant?.decodeScript ?? decodeScript, this.onEvent);
      this.decoder.postMessage({ type: "listen", port: port2, relay: invitation.relay }, [port2]);
      this.life.addEventListener("abort", () => this.net?.postMessage({ type: "stop" }));
      void this.join(invitation, port1);
    } catch (error) {
      if (!(error instanceof Blocked)) throw error;
      // A viewer's listeners are added once its constructor has returned.
      queueMicrotask(() => this.setCause("workers", error.message));
    }
  }

  setToken(token: string): void {
    const credentials = this.tickets?.credentials(cleanText("token", token));
    if (credentials) this.net?.postMessage({ type: "token", credentials });
  }

  private spawn<Event>(script: string, listener: (event: Event) => void): Worker {
    const worker = startWorker(script, this.life, (cause) => this.setCause("workers", cause));
    worker.onmessage = ({ data }) => this.life.aborted || listener(data);
    return worker;
  }

  private async join(invitation: Invitation, port: MessagePort): Promise<void> {
    this.tickets = new TicketStore(invitation.call, this.life);
    const credentials = this.tickets.credentials(invitation.token ?? "");
    const onHide = () => this.net?.postMessage({ type: "stepOut" });
    window.addEventListener("pagehide", onHide, { signal: this.life });
    // A viewer that is handed another's seat needs its own token only once that seat is refused.
    this.net?.postMessage({ type: "token", credentials });
    const module = await loadModule(
      this.life,
      (cause) => {
        this.setCause("module", cause);
        this.onNetEvent({ type: "status", status: "lost" });
      },
      this.variant?.wasmUrl,
    );
    if (!module || this.life.aborted) return;
    this.setCause("module", undefined);
    this.net?.postMessage(
      {
        type: "join",
        module,
        invitation: { ...invitation, replay: this.variant?.replay },
        credentials: this.seat ?? credentials,
        port,
      },
      [port],
    );
  }

  private onNetEvent(event: NetEvent): void {
    if (event.type === "sandboxed") {
      this.causes.workers =
        "The sandbox of the frame that the call is in must have allow-same-origin.";
    }
    if (event.type === "cause") this.causes.dial = event.cause;
    if (event.type === "status") this.isLost = event.status === "lost";
    if (event.type === "ticket") this.seat = event;
    this.tickets?.onEvent(event);
    this.onEvent(this.tickets?.recallKnock(event) ?? event);
  }

  private setCause(stage: "workers" | "module", cause: string | undefined): void {
    this.causes[stage] = cause;
    this.onEvent({ type: "cause", cause });
  }
}
