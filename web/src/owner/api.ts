/** The server's HTTP API, which `docs/guide/serving.md` describes. */

export interface Camera {
  readonly state: "starting" | "live" | "reconnecting" | "ended";
  readonly input: string | null;
  readonly width: number;
  readonly saved: number | null;
  readonly problem: string | null;
}

export interface Call {
  readonly name: string;
  readonly title: string;
  readonly record: boolean;
  readonly expires_s: number;
  readonly stream_key: string;
  readonly rtmp_url: string;
  readonly rtmps_url: string;
  readonly srt_url: string;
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
  | { readonly state: "ready"; readonly url: string; readonly bytes: number }
  | { readonly state: "failed"; readonly error: string };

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
}

/** Makes requests with one token. A failure is an `Error` whose message is for people. */
export class Api {
  constructor(private readonly token: string) {}

  async request<Answer = void>(method: string, path: string, body?: object): Promise<Answer> {
    const headers = { Authorization: `Bearer ${this.token}`, "Content-Type": "application/json" };
    const options = { method, headers, body: body && JSON.stringify(body) };
    const response = await fetch(`/api/${path}`, options).catch(() => {
      throw new Error("The server does not answer. This page keeps trying.");
    });
    const answer = await response.json().catch(() => undefined);
    if (response.status === 401) {
      throw new Error("This link does not work. Open the whole link, as it was given to you.");
    }
    if (!response.ok) throw new Error(sentence(answer?.error ?? response.statusText));
    return answer;
  }
}

/** The server's words, as a sentence. */
export const sentence = (text: string) => `${text.charAt(0).toUpperCase()}${text.slice(1)}.`;
