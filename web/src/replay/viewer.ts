/** Shows a recording on a canvas. Looking around works as in a live call. */

import { areFinite, complain } from "../clean";
import { REPLAY_WASM_URL } from "../loading";
import type { DecodeEvent, Invitation, NetEvent } from "../messages";
import { packetsOf } from "../sound";
import type { Status } from "../status";
import { Viewer } from "../viewer";
import { Soundtrack } from "./sound";
import { Repeats, voicesOf } from "./speech";
import { type Gap, type Restart, type TakeSpan, Timeline } from "./timeline";
import type { Outline, Place, Position, ReplayCommand } from "./types";
import { clock } from "./words";
import decodeScript from "./worker?script";

/** Which recording to play, and from where. */
export interface ReplayInvitation extends Omit<Invitation, "delay" | "video"> {
  /** Its `id`, or `live` for the one that is being made of a call which the token may watch. */
  readonly recording: number | string;
  /** In seconds from its start, or from its end if negative. */
  readonly at?: number | undefined;
  /** The number of a take from whose start `at` counts. Such a moment stays put when earlier takes change. */
  readonly take?: number | undefined;
  readonly paused?: boolean | undefined;
}

function subjectOf(recording: number | string) {
  if (recording === "live") return recording;
  if (/^\d{1,15}$/.test(String(recording))) return { recording: Number(recording) };
  complain(`recording should be a recording's id or live, and not ${String(recording)}`);
  return { recording: 0 };
}

/** A viewer that plays a recording. Its `time` event tells of any change of what is declared here. */
export class Replay extends Viewer {
  /** Whether the recording is over, and so grows no longer. */
  isComplete = false;
  /** Whether the viewer has gone back in a live call. */
  readonly isInCall: boolean;
  /** @internal Writes a time as the controls do. */
  readonly clock = clock;
  /** @internal Hears that the guide is turning those who are live to a spot. */
  onLookHere: (() => void) | undefined;
  private timeline = new Timeline({ takes: [], ended: false });
  private readonly soundtrack = new Soundtrack();
  /** Where it is or has been told to go, and all that the Rust viewer last said. */
  private place: Place | undefined;
  private position: Position | undefined;
  /** The stretches that relays have failed to send. */
  private failures: Gap[] = [];
  private readonly wishes: {
    take: number | undefined;
    atS: number;
    paused: boolean;
    speed: number;
  };
  /** Whether the present Rust viewer has been told all that. Another starts after a new token. */
  private isBriefed = false;
  private wasHeard = false;
  /** Whether any relay answers. */
  private isServed = false;

  constructor(canvas: HTMLCanvasElement, invitation: ReplayInvitation) {
    const replay = subjectOf(invitation.recording);
    super(
      canvas,
      { ...invitation, video: true },
      { decodeScript, wasmUrl: REPLAY_WASM_URL, replay },
    );
    this.isInCall = replay === "live";
    const { take, at = 0, paused } = invitation;
    this.wishes = { take, atS: areFinite("at", at) ? at : 0, paused: Boolean(paused), speed: 1 };
    const redo = () => this.threads.decoder?.postMessage({ type: "redo" });
    canvas.addEventListener("webglcontextrestored", redo, { signal: this.life.signal });
  }

  /** In seconds; 0 until it is known. */
  get duration(): number {
    return this.timeline.durationS;
  }

  /** In seconds from the start. Set it to seek. */
  get currentTime(): number {
    return this.place ? this.timeline.timeOf(this.place) : 0;
  }

  set currentTime(timeS: number) {
    if (!areFinite("currentTime", timeS)) return;
    [this.wishes.take, this.wishes.atS] = [undefined, Math.max(timeS, 0)];
    this.goTo(this.timeline.placeAt(timeS));
  }

  /** @internal The `take` and `at` that open this frame. */
  get moment(): { take: number | undefined; atS: number } {
    const entry = this.timeline.takes.find((it) => it.take.id === this.place?.take);
    return { take: entry?.take.id, atS: this.currentTime - (entry?.startS ?? 0) };
  }

  /** @internal Where on the time line a moment of a take is, if this replay has that take. */
  timeOf(take: number, atS: number): number | undefined {
    const entry = this.timeline.takes.find((it) => it.take.id === take);
    return entry && entry.startS + atS;
  }

  /** @internal */
  override get filmedMs(): number {
    return (this.place && this.timeline.filmedMs(this.place)) ?? super.filmedMs;
  }

  /** @internal */
  get restarts(): Restart[] {
    return this.timeline.restarts;
  }

  get paused(): boolean {
    return this.wishes.paused;
  }

  set paused(paused: boolean) {
    this.wishes.paused = Boolean(paused);
    if (paused) this.soundtrack.stop();
    this.command({ paused: this.paused });
  }

  /** 1 or 2. */
  get playbackRate(): number {
    return this.wishes.speed;
  }

  set playbackRate(speed: number) {
    if (speed !== 1 && speed !== 2) complain("playbackRate is ignored, since it must be 1 or 2");
    else if (speed !== this.wishes.speed) {
      this.wishes.speed = speed;
      this.command({ speed });
    }
  }

  /** Whether it shows the last frame of a recording that is over. */
  get ended(): boolean {
    return this.position?.isAtEnd ?? false;
  }

  /** Whether it waits for a relay. */
  get loading(): boolean {
    return this.position?.isLoading ?? true;
  }

  /** The saved frames at which it has stopped, because they are lost or out of reach. */
  get missing(): Gap | undefined {
    if (!this.position?.missing) return undefined;
    const { frames, is_lost } = this.position.missing;
    const cause = is_lost ? "lost" : "unreachable";
    return this.timeline.gap(this.position.take, frames.start, frames.end, cause);
  }

  /** What was never saved, and what has been found missing so far. */
  get gaps(): Gap[] {
    return [...this.timeline.gaps, ...this.failures];
  }

  get takes(): TakeSpan[] {
    return this.timeline.takes.map(({ startS, endS, beganMs }) => ({ startS, endS, beganMs }));
  }

  /** Pauses, and goes one frame on or back. */
  step(way: 1 | -1): void {
    const next = this.place && this.timeline.beside(this.place, way < 0 ? -1 : 1);
    this.paused = true;
    this.goTo(next);
  }

  /** It stays `live` through seeks and pauses, for as long as a relay answers. */
  override get status(): Status {
    const status = super.status;
    if (!this.isServed || !["connecting", "lost"].includes(status)) return status;
    if (this.position) return "live";
    // Relays answer, but have long had nothing to play.
    return status === "lost" && this.duration === 0 ? "full" : "connecting";
  }

  override get sound(): boolean {
    return this.soundtrack.isOn;
  }

  override set sound(on: boolean) {
    this.soundtrack.isOn = on;
  }

  protected override onEvent(event: NetEvent | DecodeEvent): void {
    switch (event.type) {
      case "replay":
        if ("outline" in event.event) this.onOutline(event.event.outline);
        else if ("served" in event.event) this.isServed = event.event.served;
        else this.onPosition(event.event.position);
        this.emit("time", undefined);
        return;
      case "sound":
        this.soundtrack.push(event.unit);
        this.wasHeard ||= [packetsOf, voicesOf].some((of) => of(event.unit.bytes).length > 0);
        break;
      case "due":
        // A picture that is meant to stand is not frozen.
        if (event.frame === this.surface?.frame)
          [this.drawn, this.shownMs] = [{ frame: event.frame, agoMs: 0 }, performance.now()];
        break;
      case "room":
        // What people say and point at now has nothing to do with this picture.
        if (["room", "call"].includes(event.output.type)) super.onEvent(event);
        else if (event.output.type === "lookHere") this.onLookHere?.();
        break;
      default:
        if (event.type === "link" && !event.link.relay) this.isBriefed = false;
        if (event.type === "status" && event.status === "connecting") this.soundtrack.clear();
        super.onEvent(event);
    }
    this.hasSound = this.wasHeard;
  }

  private onOutline(outline: Outline): void {
    [this.timeline, this.isComplete] = [new Timeline(outline), outline.ended];
    if (this.isBriefed || outline.takes.length === 0) return;
    this.isBriefed = true;
    const { take, atS, paused, speed } = this.wishes;
    this.command({ paused });
    this.command({ speed });
    this.goTo(
      this.place ??
        (take
          ? this.timeline.placeIn(take, atS)
          : this.timeline.placeAt(atS < 0 ? this.duration + atS : atS)),
    );
  }

  private onPosition(position: Position): void {
    if (position.take !== this.place?.take) this.soundtrack.repeats.nextTake();
    [this.position, this.place] = [position, position];
    const [{ missing, take }, atS] = [this, this.currentTime];
    if (!position.isLoading)
      this.failures = this.failures.filter((it) => atS < it.startS || atS >= it.endS);
    if (missing) this.failures.push(missing);
    if (position.isLoading || missing) this.soundtrack.stop();
    else if (take && !this.paused)
      this.soundtrack.onShown(position.frame, take.fps, this.playbackRate);
  }

  private goTo(place: Place | undefined): void {
    if (!place) return;
    this.place = place;
    this.soundtrack.stop();
    this.soundtrack.repeats = new Repeats();
    this.command({ seek: [place.take, place.frame] });
  }

  private command(replay: ReplayCommand): void {
    if (this.duration > 0) this.threads.net?.postMessage({ type: "input", input: { replay } });
    this.emit("time", undefined);
  }
}
