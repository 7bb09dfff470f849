/** The server's HTTP API, which `docs/guide/api.md` describes. */

export interface Camera {
  readonly state: "starting" | "live" | "reconnecting" | "ended";
  readonly input: string | null;
  readonly width: number;
  readonly saved: number | null;
  readonly problem: string | null;
}

/** What anyone who may watch a call is told of it. */
export interface CallSummary {
  readonly title: string;
  readonly record: boolean;
  readonly camera_problem?: string;
}

/** What an owner can set of a call on its card. Null is no limit. */
export interface Limits {
  readonly max_mbps: number | null;
  readonly width: number | null;
  /** What a picture is that does not say. With null, only one of 2:1 is a sphere. */
  readonly projection: "equirectangular" | null;
}

export interface Call extends CallSummary, Limits {
  readonly name: string;
  /** Who has ended it, if it refuses cameras until it is opened again. */
  readonly closed_by: "owner" | "guide" | null;
  readonly locked: boolean;
  readonly expires_s: number;
  readonly stream_key: string;
  /** The URLs are null while the cluster has no ingest. */
  readonly rtmp_url: string | null;
  readonly rtmps_url: string | null;
  readonly srt_url: string | null;
  readonly whip_url: string | null;
  readonly viewer_link: string;
  readonly guide_link: string;
  readonly talk_link: string;
  readonly self_signed: boolean;
  readonly camera: Camera | null;
  /** SVG. Lists leave these out. */
  readonly viewer_qr?: string;
  readonly guide_qr?: string;
}

export type Export =
  | { readonly state: "working" }
  | {
      readonly state: "ready";
      readonly url: string;
      readonly bytes: number;
      readonly notes: readonly string[];
    }
  | { readonly state: "failed"; readonly error: string };

/** A link that plays one recording. */
export interface Share {
  readonly id: string;
  readonly link: string;
  readonly expires_s: number;
  readonly partial: boolean;
  /** Whether it stands for all the links in the call's reports. */
  readonly of_reports: boolean;
}

export interface Recording {
  readonly call: string;
  readonly title: string;
  readonly id: number;
  /** When it began, in milliseconds since 1970. */
  readonly began_ms: number;
  readonly seconds: number;
  readonly ended: boolean;
  readonly whole: boolean;
  readonly export: Export | null;
  readonly shares: readonly Share[];
}

/** The server does not accept the token. */
export class Unauthorized extends Error {}

export class NotFound extends Error {}

/** The message of an {@link Unauthorized} whose link was good until its call was deleted. */
export const DELETED = "The call has been deleted.";

/** A server that hangs must not leave its last answer on show for longer than this. */
export const STATE_TIMEOUT_MS = 4000;
/** Requests about recordings wait for relays and the archive. */
const TIMEOUT_MS = 60_000;

/** Makes requests with one token. A failure is an `Error` whose message is for people. */
export class Api {
  /** The last change that was asked for, if it makes something and may or may not have done so. */
  private unanswered: { request: string; key: string } | undefined;

  constructor(public token: string) {}

  /** Makes something. If no answer comes and the same is asked for next, only one is made. */
  async create<Answer>(path: string, body: object): Promise<Answer> {
    const request = JSON.stringify([path, body]);
    if (this.unanswered?.request !== request) {
      this.unanswered = { request, key: crypto.getRandomValues(new Uint32Array(4)).join("-") };
    }
    return this.request<Answer>("POST", path, { body, key: this.unanswered.key });
  }

  async request<Answer = void>(
    method: string,
    path: string,
    { body, key, timeoutMs = TIMEOUT_MS }: { body?: object; key?: string; timeoutMs?: number } = {},
  ): Promise<Answer> {
    if (method !== "GET" && !key) this.unanswered = undefined;
    const response = await fetch(`api/${path}`, {
      method,
      // A link that was cut short may end in an ellipsis, which no header can hold.
      headers: {
        Authorization: `Bearer ${encodeURIComponent(this.token)}`,
        "Content-Type": "application/json",
        ...(key && { "Idempotency-Key": key }),
      },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(timeoutMs),
    }).catch(() => undefined);
    const answer = await response?.json().catch(() => undefined);
    const isSettled = response && answer && response.status < 500;
    if (isSettled && key === this.unanswered?.key) this.unanswered = undefined;
    if (response?.status === 204 || (response?.ok && answer)) return answer;
    const why = sentence(answer?.error ?? "the server does not answer");
    if (response?.status === 404) throw new NotFound(why);
    if (response?.status !== 401) throw new Error(why);
    throw new Unauthorized(
      why === DELETED
        ? why
        : "This link does not work. Open the whole link, as it was given to you.",
    );
  }
}

/** The server's words, as a sentence. */
export const sentence = (text: string) => `${text.charAt(0).toUpperCase()}${text.slice(1)}.`;
