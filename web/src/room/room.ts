/** Taking part in a call: who is there, voice, pointing and "look here". */

import { areFinite, cleanName } from "../clean";
import type { Eye } from "../input/eye";
import type { Gaze } from "../sphere";
import type { NetStatus, Reason } from "../status";
import { capture } from "./microphone";
import type { Post, Presence, RoomInput, RoomOutput, RoomView, Ruling, SeatPage } from "./types";
import { Voices } from "./voices";

/** How long a pointer stays after it was last heard of. */
const POINTER_MS = 3000;
/** The least time between two positions of one's own pointer. */
const POINT_INTERVAL_MS = 50;
/** A pointer's last position is sent again after this long, in case it was lost. */
const POINT_REPEAT_MS = 150;
/** How long somebody counts as talking after their last packet. */
const TALKING_MS = 400;
/** How long "look here" takes: slow enough to follow, and for the spot's tiles to arrive first. */
export const LOOK_HERE_MS = 700;
/** How many posts are kept: about as many as relays send again to a viewer that has had to join anew. */
const MAX_POSTS = 2000;
/** The Rust viewer gives a message up after ten seconds, unless it has itself been replaced meanwhile. */
const SAY_TIMEOUT_MS = 12_000;
/** The statuses in which relays have turned the viewer away. */
const TURNED_AWAY: readonly NetStatus[] = [
  "full",
  "locked",
  "declined",
  "denied",
  "removed",
  "outdated",
];

/** What a room tells its listeners. */
export interface RoomEvents {
  /** Its `view` or its `presence` has changed. */
  change: undefined;
  /** Its `isRecorded`, `isLocked`, `isOut` or `isInformed` may have changed, or its `view` have gone. */
  call: undefined;
  /** Its microphone has gone off or its hand down, since another visit may have begun while it was offline. */
  cut: "microphone" | "hand";
  /** The answer to `findSeats`. */
  seats: SeatPage;
  /** A message or news of a note has come. Each comes at most once, and in its sender's order. */
  post: Post;
  /** Somebody points. */
  pointer: { readonly from: number; readonly spot: Gaze };
  /** The guide is turning everyone to a spot. The user may look away at any time. */
  lookHere: { readonly from: number; readonly spot: Gaze };
}

/** The people in a viewer's call. Relays ignore what the viewer's role does not allow. */
export class Room {
  /** Undefined while the viewer is not in the room. It is the last that was heard unless `isInformed`. */
  view: RoomView | undefined;
  /** Whether relays are keeping this viewer up to date. */
  isInformed = true;
  /** The latest messages and news of notes, the oldest first. */
  readonly posts: Post[] = [];
  private own: Presence;
  private readonly events = new EventTarget();
  private readonly spots = new Map<number, { spot: Gaze; atMs: number }>();
  private readonly heardMs = new Map<number, number>();
  private loudspeaker: Voices | undefined;
  private microphone: AbortController | undefined;
  private status: NetStatus = "connecting";
  private wasRecorded = false;
  private call = { recorded: false, locked: false };
  private wasLive = false;
  private pointedMs = Number.NEGATIVE_INFINITY;
  private pointTimer: number | undefined;
  /** Messages go one at a time. This settles after the last, and the next takes the answer to the present one. */
  private said: Promise<unknown> = Promise.resolve();
  private onSaid: ((failure: string) => void) | undefined;

  constructor(
    { name = "", guide = false }: { name?: string | undefined; guide?: boolean | undefined },
    private readonly eye: Eye,
    private readonly send: (input: RoomInput) => void,
    private readonly life: AbortSignal,
  ) {
    this.own = { name: cleanName(name), guide: Boolean(guide), hand: false, microphone: false };
    life.addEventListener("abort", () => this.setMicrophone(false));
  }

  /** What this viewer says of itself. */
  get presence(): Presence {
    return this.own;
  }

  /** Whether the camera is recording, and so everyone's voices too. It may do that without pictures. */
  get isRecorded(): boolean {
    // A page that hears no relay may still be heard by one.
    const mayBeHeard = this.isInformed || this.own.microphone;
    return mayBeHeard && this.status !== "ended" && this.call.recorded;
  }

  /** @internal Whether there is a recording to go back in, although its camera may be away. */
  get hasRecording(): boolean {
    return this.isRecorded || (this.wasRecorded && this.status === "reconnecting");
  }

  /** @internal Whether a camera has begun, and has not finished. */
  get hasCamera(): boolean {
    return this.status !== "waiting" && this.status !== "ended";
  }

  /** Whether newcomers must ask the guide. It is known before the camera starts. */
  get isLocked(): boolean {
    return this.isInformed && this.call.locked;
  }

  /** Whether the call has ended or the viewer is turned away. It then neither hears nor is heard. */
  get isOut(): boolean {
    return this.status === "ended" || TURNED_AWAY.includes(this.status);
  }

  /** Whether its role lets it speak and point. */
  get maySpeak(): boolean {
    return this.view !== undefined && this.view.role !== "listener";
  }

  /** The others' voices, mixed. */
  get voices(): AudioNode {
    return this.speakers().output;
  }

  /** Whether somebody talks, and the browser will not play that until the user clicks or taps. */
  get isBlocked(): boolean {
    const isOther = (id: number) => id !== this.view?.you && this.isTalking(id);
    return this.loudspeaker?.isRunning === false && [...this.heardMs.keys()].some(isOther);
  }

  /** Where people point now, by their `id`. */
  get pointers(): ReadonlyMap<number, Gaze> {
    for (const [id, { atMs }] of this.spots) {
      if (performance.now() - atMs > POINTER_MS) this.spots.delete(id);
    }
    return new Map([...this.spots].map(([id, { spot }]) => [id, spot]));
  }

  /** A participant's name, or "Guest" for one that has given none or is not listed. */
  nameOf(id: number): string {
    const participant = this.view?.participants.find((it) => it.id === id);
    return participant?.name || (participant?.role === "guide" ? "Guide" : "Guest");
  }

  isTalking(id: number): boolean {
    return performance.now() - (this.heardMs.get(id) ?? Number.NEGATIVE_INFINITY) < TALKING_MS;
  }

  setName(name: string): void {
    this.present({ name: cleanName(name) });
  }

  raiseHand(hand: boolean): void {
    this.present({ hand: Boolean(hand) });
  }

  /** Turns the microphone on or off. It rejects if the user or the browser refuses, or out of a call. */
  async setMicrophone(on: boolean): Promise<void> {
    if (on && (this.isOut || this.life.aborted)) throw new Error("the viewer is not in a call");
    this.microphone?.abort();
    this.present({ microphone: Boolean(on), hand: this.own.hand && !on });
    if (!on) return;
    this.microphone = new AbortController();
    const { signal } = this.microphone;
    try {
      await capture((index, packet) => {
        if (this.view) this.heardMs.set(this.view.you, performance.now());
        this.send({ voice: { index, packet: [...packet] } });
      }, signal);
    } catch (error) {
      if (signal.aborted) return;
      await this.setMicrophone(false);
      throw error;
    }
  }

  /** Points at a spot for a few seconds. It may be called as often as the spot moves. */
  point(spot: Gaze): void {
    if (!areFinite("a spot", spot?.yawDeg, spot?.pitchDeg)) return;
    const nowMs = performance.now();
    if (this.view) this.hear({ type: "pointer", from: this.view.you, spot });
    clearTimeout(this.pointTimer);
    this.pointTimer = window.setTimeout(() => this.send({ point: spot }), POINT_REPEAT_MS);
    if (nowMs - this.pointedMs < POINT_INTERVAL_MS) return;
    this.pointedMs = nowMs;
    this.send({ point: spot });
  }

  /**
   * Sends a message, and resolves once two relays have it. Otherwise it rejects, with a `MessageFailure` for the
   * error's `message`. A guide shows a question to everyone by sending its text with the name of its `asker`.
   */
  say(text: string, how: { to?: "everyone" | "guide"; asker?: string } = {}): Promise<void> {
    const sent = this.said.then(async () => {
      if ([...text].length > 500) throw new Error("too_long");
      const draft = { text, to: how.to ?? "everyone", asker: how.asker && cleanName(how.asker) };
      // A relay refuses a viewer's JSON that has hundreds of these, even within strings.
      const escaped = (it: string) => `\\u00${it.charCodeAt(0).toString(16)}`;
      const failure = await new Promise<string>((resolve) => {
        this.onSaid = resolve;
        setTimeout(resolve, SAY_TIMEOUT_MS, "unconfirmed");
        this.send({
          say: JSON.stringify(draft).replace(/"(\\.|[^"])*"/g, (it) =>
            it.replace(/[,[{]/g, escaped),
          ),
        });
      });
      if (failure) throw new Error(failure);
    });
    this.said = sent.catch(() => {});
    return sent;
  }

  /** As the guide, turns everyone to a spot. */
  lookHere(spot: Gaze): void {
    if (!areFinite("a spot", spot?.yawDeg, spot?.pitchDeg)) return;
    if (this.view) this.hear({ type: "pointer", from: this.view.you, spot });
    this.send({ lookHere: spot });
  }

  /** As the guide, lets a participant speak, mutes them, puts them out or lets them in. */
  rule(participant: number, ruling: Ruling): void {
    this.send({ rule: { participant, ruling } });
  }

  /** As the guide, keeps out newcomers whose link could have been passed around, or lets them in. */
  lock(locked: boolean): void {
    this.send({ lock: Boolean(locked) });
  }

  /** As the guide, asks for a page of the seats whose name or number matches. `seats` answers. */
  findSeats(query = "", after: number | null = null): void {
    this.send({ findSeats: { query: cleanName(query), after } });
  }

  /** As the guide, ends the call for everyone, until it is opened again. */
  end(): void {
    this.send("end");
  }

  /** Listens until the viewer is closed. */
  on<Type extends keyof RoomEvents>(type: Type, listener: (detail: RoomEvents[Type]) => void) {
    const options = { signal: this.life };
    this.events.addEventListener(type, (e) => listener((e as CustomEvent).detail), options);
  }

  /** @internal Takes the viewer's status. */
  onStatus(status: NetStatus, reason: Reason | undefined): void {
    this.status = status;
    const isPutOut = reason === "closed" || TURNED_AWAY.includes(status);
    this.isInformed = status !== "lost" && !isPutOut;
    // A page that was offline as the call ended finds only that it waits for a camera again.
    const hasMissedEnd = this.wasLive && status === "waiting";
    this.wasLive = status === "live" || (this.wasLive && !hasMissedEnd);
    if ((this.isOut || hasMissedEnd) && this.own.microphone) void this.setMicrophone(false);
    if ((status === "ended" || hasMissedEnd) && this.own.hand) this.raiseHand(false);
    // Only a guide is in the room while it waits. For others the old view would offer a microphone
    // that nobody hears, and that goes live when the camera starts.
    if (isPutOut || (hasMissedEnd && this.view?.role !== "guide")) this.view = undefined;
    this.emit("call", undefined);
  }

  /** @internal Takes word that a take has begun while the viewer heard no relay. */
  onMissed(): void {
    const { microphone, hand } = this.own;
    void this.setMicrophone(false);
    this.raiseHand(false);
    if (microphone || hand) this.emit("cut", microphone ? "microphone" : "hand");
  }

  /** @internal Takes what the network's thread has heard. */
  hear(output: RoomOutput): void {
    if (output.type === "room") {
      const wasListener = this.view?.role === "listener";
      this.view = output.view;
      if (wasListener && this.maySpeak && this.own.hand) this.raiseHand(false);
      if (this.own.microphone && (!this.maySpeak || this.view.muted))
        void this.setMicrophone(false);
      this.emit("change", undefined);
    } else if (output.type === "call") {
      this.call = output;
      this.wasRecorded ||= output.recorded;
      this.emit("call", undefined);
    } else if (output.type === "seats") {
      this.emit("seats", output.page);
    } else if (output.type === "voice") {
      if (this.isOut) return;
      this.heardMs.set(output.from, performance.now());
      this.speakers().play(output.from, output.index, output.bytes);
    } else if (output.type === "post" || output.type === "said") {
      const text = new TextDecoder().decode(output.bytes);
      if (output.type === "said") this.onSaid?.(text);
      else this.onPost(JSON.parse(text));
    } else if ("spot" in output) {
      const { type, from, spot } = output;
      this.spots.set(from, { spot, atMs: performance.now() });
      if (type === "lookHere") this.eye.moveTo(spot, LOOK_HERE_MS);
      this.emit(type, { from, spot });
    }
  }

  private onPost(post: Post): void {
    const { from, turn } = post;
    const isOld = (it: Post) => it.from === from && it.turn[0] === turn[0] && it.turn[1] >= turn[1];
    if (this.posts.some(isOld)) return;
    if (this.posts.push(post) > MAX_POSTS) this.posts.shift();
    this.emit("post", post);
  }

  private speakers(): Voices {
    this.loudspeaker ??= new Voices(this.life);
    return this.loudspeaker;
  }

  private present(change: Partial<Presence>): void {
    this.own = { ...this.own, ...change };
    this.send({ presence: this.own });
    this.emit("change", undefined);
  }

  private emit<Type extends keyof RoomEvents>(type: Type, detail: RoomEvents[Type]): void {
    this.events.dispatchEvent(new CustomEvent(type, { detail }));
  }
}
