/** A call's notes, by the API of whichever relay answers. */

import { keep, kept } from "../storage";

/** A note, as `GET /api/calls/NAME/notes` gives it. Its text and its author are never markup. */
export interface Note {
  readonly id: string;
  readonly version: number;
  readonly text: string;
  readonly author: string;
  readonly author_key: string | null;
  readonly recording: number | null;
  readonly take: number;
  readonly at_s: number;
  readonly time_ms: number;
  readonly yaw_deg: number;
  readonly pitch_deg: number;
  readonly made_ms: number;
  readonly has_snapshot: boolean;
  readonly has_photo: boolean;
  readonly link: string | null;
}

export interface NoteList {
  readonly title: string;
  readonly notes: readonly Note[];
  /** Whether the recording that was asked for is not there. */
  readonly no_recording: boolean;
  readonly may_write: boolean;
  readonly is_owner: boolean;
  readonly you: string | null;
}

export type PictureKind = "snapshot" | "photo";

/** Who asks, and where. It is looked up for each request, since tickets and relays change. */
export interface Access {
  /** The folders of relays' pages. */
  readonly relays: readonly string[];
  readonly token: string;
  readonly ticket?: string | null | undefined;
}

export const MAX_NOTE_CHARS = 1000;
/** How long a relay has to answer a read, and a write. A photograph may take long on a phone's uplink. */
const TIMEOUT_MS = { read: 20_000, write: 60_000 };
/** For how long a request goes on being sent to other relays, and the pause after each round of them. */
const RETRY = { forMs: 30_000, pauseMs: 1000 };
const AUTHOR_KEY = "panorelay:author";

/** An answer that no other relay would change. */
export class Refused extends Error {
  constructor(
    readonly status: number,
    why: string,
    /** Whether an earlier try of the same request may have acted. */
    readonly followsDoubt: boolean,
  ) {
    super(why);
  }
}

/** By this secret, whoever is at this browser can change their notes later, from any link. */
function authorSecret(): string {
  const secret = kept("localStorage", AUTHOR_KEY) ?? crypto.randomUUID();
  keep("localStorage", AUTHOR_KEY, secret);
  return secret;
}

/** Whether whoever was given a list may change one of its notes. */
export const mayChange = (list: NoteList | undefined, note: Note) =>
  Boolean(list?.is_owner || (list?.may_write && list.you && list.you === note.author_key));

const noteIn = (answer: Response): Promise<Note> =>
  answer.json().catch(() => Promise.reject(new Error("the answer was cut short")));

export class NotesApi {
  private readonly secret = authorSecret();
  /** The relay that answered last. */
  private best = "";

  constructor(
    private readonly call: string,
    private readonly access: () => Access,
  ) {}

  async list(query = ""): Promise<NoteList> {
    return (await this.request("GET", `?${query}`)).json();
  }

  async csv(query: string): Promise<Blob> {
    return (await this.request("GET", `.csv?${query}`)).blob();
  }

  async get({ id }: Note): Promise<Note> {
    return noteIn(await this.request("GET", `/${id}`));
  }

  async picture({ id }: Note, kind: PictureKind): Promise<Blob> {
    return (await this.request("GET", `/${id}/${kind}`)).blob();
  }

  /** With the same `key`, text and place, a note is added once however often this is called. */
  async add(note: object, key: string): Promise<Note> {
    return noteIn(await this.request("POST", "", note, key));
  }

  async change({ id, version }: Note, change: object): Promise<Note> {
    return noteIn(await this.request("PATCH", `/${id}`, { ...change, version }));
  }

  async delete({ id }: Note): Promise<void> {
    await this.request("DELETE", `/${id}`).catch((error) => {
      if (!(error instanceof Refused && error.status === 404)) throw error;
    });
  }

  private async request(method: string, path: string, json?: object, key = ""): Promise<Response> {
    const [beganMs, body] = [performance.now(), json ? JSON.stringify(json) : null];
    for (let why = "no relay answers", tries = 0; ; ) {
      const { relays, token, ticket } = this.access();
      const headers = {
        Authorization: `Bearer ${token}`,
        "Panorelay-Author": this.secret,
        ...(ticket && { "Panorelay-Ticket": ticket }),
        ...(key && { "Idempotency-Key": key }),
        ...(body && { "Content-Type": "application/json" }),
      };
      for (const relay of new Set([...relays.filter((it) => it === this.best), ...relays])) {
        const signal = AbortSignal.timeout(body ? TIMEOUT_MS.write : TIMEOUT_MS.read);
        const url = `${relay}api/calls/${encodeURIComponent(this.call)}/notes${path}`;
        const answer = await fetch(url, { method, headers, body, signal }).catch(() => undefined);
        tries += 1;
        if (!answer) continue;
        if (answer.ok) {
          this.best = relay;
          return answer;
        }
        why = (await answer.json().catch(() => undefined))?.error ?? "this server keeps no notes";
        if (answer.status < 500) throw new Refused(answer.status, why, tries > 1);
      }
      if (performance.now() - beganMs > RETRY.forMs) throw new Error(why);
      await new Promise((resolve) => setTimeout(resolve, RETRY.pauseMs));
    }
  }
}
