/** A visit as the API tells it, and the words for what went wrong in it. */

import { sentence } from "./api";

export interface Visit {
  readonly began_ms: number;
  readonly end_ms: number | null;
  readonly record: boolean;
}

export interface Quality {
  readonly time_ms: number;
  readonly seconds: number;
  readonly mbps: number | null;
  readonly sharpness: number | null;
  readonly loss: number;
  readonly freezes: number;
  readonly frozen_ms: number;
}

export interface Viewer {
  readonly id: number;
  readonly viewer: string | null;
  readonly name: string;
  readonly joined_ms: number;
  readonly is_present: boolean;
  readonly seconds: number;
  readonly stays: readonly { bytes: number; freezes: number; loss: number }[];
  readonly minutes: readonly Quality[];
}

type Problem = keyof typeof PROBLEMS;

export interface Finding {
  readonly cause: "camera" | "audience" | "viewer_link" | "viewer_soft";
  readonly problem: Problem | null;
  readonly participant: number | null;
  readonly name: string | null;
  readonly from_ms: number;
  readonly to_ms: number;
}

export interface CallEvent {
  readonly type: string;
  readonly time_ms: number;
  readonly problem?: Problem;
  readonly detail?: string;
  readonly count?: number;
}

export interface VisitPage extends Visit {
  readonly findings: readonly Finding[];
  readonly minutes: readonly (Quality & {
    width: number | null;
    lag_ms: number | null;
    problems: readonly Problem[];
  })[];
  readonly next_from_ms: number | null;
  readonly events: readonly CallEvent[];
  readonly stays: number;
  readonly viewers: readonly Viewer[];
  readonly next: number | null;
  readonly may_be_short: boolean;
}

/** Each problem's name, and what to do about it. */
const PROBLEMS = {
  thin_uplink: ["The camera's uplink was too thin", "Lower its bitrate, or give it a better link."],
  short_tiler: [
    "The server was short of cores",
    "Give the ingest more, or have fewer calls on it.",
  ],
  no_relay: ["The ingest could reach no relay", "Look at the relays and the network to them."],
  recording: ["The recording was held up", "Look at the relays' disks and the catalog."],
  connection: ["The camera's connection broke", "Look at the camera's link."],
  stream: ["The camera's stream was faulty", "Look at the camera's settings."],
  lost: ["No pictures came from the camera", "Look at the camera's battery and its link."],
} as const;

export const nameOf = (id: number | null, name?: string | null) => name || `Viewer ${id}`;

/** What was wrong, and what to make of it. */
export function explain({ cause, problem, participant, name }: Finding): readonly [string, string] {
  const who = nameOf(participant, name);
  if (problem) return PROBLEMS[problem];
  if (cause === "audience") {
    return [
      "Most viewers had trouble",
      "The camera was well. Look at the relays, or a link that the viewers share.",
    ];
  }
  return cause === "viewer_link"
    ? [`${who} had a bad link`, "The fault was between the relays and this viewer."]
    : [
        `${who} had a softer picture than the others`,
        "That comes of a thin link, a slow device or a small screen.",
      ];
}

export function describe({ type, problem, detail = "", count = 1 }: CallEvent): string {
  const times = count === 1 ? "" : ` ${count} times`;
  const words: Record<string, string> = {
    "camera.lost": "the camera's pictures stopped",
    "camera.unheard": "the camera's relays stopped reporting",
    "camera.returned": "the camera's pictures came again",
    "camera.problem": detail,
    "camera.problem_ended": `over: ${problem && PROBLEMS[problem][0].toLowerCase()}`,
    "camera.refused": `a camera was refused${times}: ${detail}`,
    "participants.refused": `viewers were refused${times}: ${detail}`,
  };
  return sentence(words[type] ?? type);
}
