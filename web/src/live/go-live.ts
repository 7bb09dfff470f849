/** *Go live*: sends a camera of this device to a call. A card loads it only when it is asked for. */

import { find, setText } from "../dom";
import type { Call } from "../owner/api";
import {
  devicesOf,
  explainFailure,
  explainShape,
  isBt601,
  likeliest,
  openCamera,
  openMicrophone,
} from "./camera";
import markup from "./go-live.html?raw";
import { followTalking } from "./talking";
import { watchUplink } from "./uplink";
import { broadcast, type Standing } from "./whip";
import "./go-live.css";

const UPLINK_INTERVAL_MS = 1000;
const TALKING = "The camera's sound is off while you talk, so that you are not heard twice.";

/** What the panel needs of its card. */
export interface Host {
  /** Has the call take a picture of any proportions. Only its owner can. */
  readonly declareSphere?: () => void;
  /** The call's state is about to change. */
  refresh(): void;
  /** The user has closed the panel. */
  onClose(): void;
}

export class GoLive {
  readonly element = find(document.createRange().createContextualFragment(markup), "section");
  private readonly video = find<HTMLVideoElement>(this.element, "video");
  private readonly cameras = find<HTMLSelectElement>(this.element, "[name=camera]");
  private readonly microphones = find<HTMLSelectElement>(this.element, "[name=microphone]");
  private stream = new MediaStream();
  /** Devices are opened one after another, so that the last choice holds. */
  private opening = Promise.resolve();
  /** Whether the user has pressed *Go live*, and nothing has stopped that. */
  private isWanted = false;
  private running: AbortController | undefined;
  private standing: Standing | undefined;
  private describeUplink: (() => Promise<string>) | undefined;
  private failure = "";
  private isTalking = false;
  private wakeLock: Promise<WakeLockSentinel | undefined> | undefined;

  constructor(
    private call: Call,
    private readonly host: Host,
  ) {
    const { element } = this;
    element.hidden = true;
    this.cameras.onchange = this.microphones.onchange = () => this.reopen();
    this.video.onresize = () => this.review();
    find(element, ".start").onclick = () =>
      this.lacksCamera ? this.reopen() : this.want(!this.isWanted && this.isUsable);
    find(element, ".leave").onclick = () => this.close();
    find(element, ".sphere").onclick = () => host.declareSphere?.();
    navigator.mediaDevices.addEventListener("devicechange", () => {
      const tracks = this.stream.getTracks();
      const lacksDevice = this.failure || tracks.some((it) => it.readyState === "ended");
      if (!element.hidden) void (lacksDevice ? this.reopen() : this.listDevices());
    });
    followTalking(call.name, (isOn) => {
      this.isTalking = isOn;
      this.review();
    });
    addEventListener("beforeunload", (event) => this.isWanted && event.preventDefault());
    addEventListener("pagehide", () => this.want(false));
    document.addEventListener("visibilitychange", () => this.keepAwake());
    setInterval(() => void this.tick(), UPLINK_INTERVAL_MS);
  }

  /** Shows the panel, and asks for the camera. */
  open(): void {
    this.element.hidden = false;
    this.cameras.focus();
    this.reopen();
  }

  show(call: Call): void {
    this.call = call;
    this.review();
  }

  close(): void {
    this.want(false);
    this.element.hidden = true;
    this.reopen();
    this.host.onClose();
  }

  private want(isWanted: boolean): void {
    if (isWanted) this.failure = "";
    this.isWanted = isWanted;
    this.keepAwake();
    this.review();
  }

  /** A phone whose screen goes off stops its camera. The browser frees the lock whenever the page is hidden. */
  private keepAwake(): void {
    void this.wakeLock?.then((it) => it?.release());
    const lock = this.isWanted ? navigator.wakeLock?.request() : undefined;
    this.wakeLock = lock?.catch(() => undefined);
  }

  private async tick(): Promise<void> {
    setText(this.element, ".uplink", (await this.describeUplink?.().catch(() => "")) ?? "");
  }

  private reopen(): void {
    this.opening = this.opening.then(async () => {
      for (const track of this.stream.getTracks()) track.stop();
      this.failure = "";
      this.review();
      this.stream = new MediaStream(this.element.hidden ? [] : await this.openDevices());
      this.video.srcObject = this.stream;
      for (const track of this.stream.getTracks()) track.onended = () => this.reopen();
      this.review();
    });
  }

  /** Opens those that are chosen. The first time, it chooses a 360° camera and that one's microphone. */
  private async openDevices(): Promise<MediaStreamTrack[]> {
    const fail = (device: string) => (error: Error) => {
      this.failure = explainFailure(error, device);
      return undefined;
    };
    const open = (id?: string) => openCamera(id, this.call.width).catch(fail("camera"));
    const isFirst = !this.cameras.value;
    let camera = await open(this.cameras.value);
    // The browser names its devices only once one has been allowed.
    const best = isFirst ? likeliest(await devicesOf("videoinput")) : undefined;
    if (best && best.deviceId !== camera?.getSettings().deviceId) {
      camera?.stop();
      camera = await open(best.deviceId);
    }
    if (!camera) return this.listDevices().then(() => []);

    const { deviceId, groupId } = camera.getSettings();
    const own = (await devicesOf("audioinput")).find((it) => it.groupId === groupId);
    const chosen = isFirst ? own?.deviceId : this.microphones.value;
    const microphone =
      chosen === "" ? undefined : await openMicrophone(chosen).catch(fail("microphone"));
    await this.listDevices(deviceId, microphone?.getSettings().deviceId ?? "");
    return microphone ? [camera, microphone] : [camera];
  }

  private async listDevices(camera = this.cameras.value, microphone = this.microphones.value) {
    const fill = async (select: HTMLSelectElement, kind: MediaDeviceKind, chosen: string) => {
      const options = (await devicesOf(kind)).map((it) => new Option(it.label, it.deviceId));
      // One that has been unplugged stays chosen, so that no other goes live in its place.
      const isListed = !chosen || options.some((it) => it.value === chosen);
      const none = kind === "audioinput" ? [new Option("No sound", "")] : [];
      select.replaceChildren(...options, ...(isListed ? [] : select.selectedOptions), ...none);
      select.value = chosen;
    };
    await fill(this.cameras, "videoinput", camera);
    await fill(this.microphones, "audioinput", microphone);
  }

  /** Why the picture would be refused, if it would. */
  private get misfit(): string | undefined {
    const { videoWidth, videoHeight } = this.video;
    const isJudged = this.hasPicture && !this.call.projection;
    return isJudged ? explainShape(videoWidth, videoHeight) : undefined;
  }

  private get hasPicture(): boolean {
    return this.stream.getVideoTracks()[0]?.readyState === "live" && this.video.videoWidth > 0;
  }

  /** Whether the camera could not be opened, and only the user can have that tried again. */
  private get lacksCamera(): boolean {
    return !this.isWanted && Boolean(this.failure) && this.stream.getVideoTracks().length === 0;
  }

  private get isUsable(): boolean {
    return this.hasPicture && !this.misfit && !this.call.closed_by;
  }

  /** Starts or stops sending, as is due, and shows how things stand. */
  private review(): void {
    if (this.call.closed_by && this.isWanted) {
      this.want(false);
      return;
    }
    for (const track of this.stream.getAudioTracks()) track.enabled = !this.isTalking;
    if (this.isWanted && this.isUsable) {
      this.running ??= this.start();
    } else {
      this.running?.abort();
      [this.running, this.standing, this.describeUplink] = [undefined, undefined, undefined];
    }
    this.draw();
  }

  private start(): AbortController {
    const running = new AbortController();
    const target = () => ({
      url: `${this.call.whip_url ?? ""}${isBt601(this.video) ? "?matrix=bt601" : ""}`,
      key: this.call.stream_key,
    });
    const show = (standing: Standing) => {
      this.standing = standing;
      this.describeUplink =
        standing.state === "sending" ? watchUplink(standing.connection) : undefined;
      this.host.refresh();
      this.draw();
    };
    broadcast(this.stream, target, show, running.signal).catch((error: Error) => {
      this.failure = error.message;
      this.want(false);
    });
    return running;
  }

  private draw(): void {
    const { element, standing, isWanted, misfit, host } = this;
    const start = find(element, ".start");
    setText(element, ".start", isWanted ? "Stop" : this.lacksCamera ? "Try again" : "Go live");
    start.classList.toggle("primary", !isWanted);
    // A button that is truly disabled would lose the keyboard's focus.
    start.ariaDisabled = String(!isWanted && !this.isUsable && !this.lacksCamera);
    find(element, ".leave").hidden = isWanted;
    setText(element, ".progress", isWanted ? this.state() : "");
    const hasSound = this.stream.getAudioTracks().length > 0;
    setText(element, ".talking", this.isTalking && hasSound ? TALKING : "");

    const retry = standing?.state === "reconnecting" ? standing : undefined;
    const advice = host.declareSphere
      ? ""
      : " If it is a whole sphere, the call's owner can say so.";
    setText(element, ".problem", misfit ? misfit + advice : this.failure || (retry?.why ?? ""));
    find(element, ".sphere").hidden = !misfit || !host.declareSphere;
    const link = find<HTMLAnchorElement>(element, ".certificate");
    link.href = this.call.whip_url ?? "";
    link.hidden = !retry?.isUnanswered || link.origin === location.origin;
  }

  private state(): string {
    const state = this.standing?.state;
    if (!state) return "Waiting for the camera…";
    if (state === "reconnecting") return "Reconnecting…";
    return state === "sending" && this.call.camera?.state === "live"
      ? "You are live."
      : "Connecting…";
  }
}
