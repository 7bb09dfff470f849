/**
 * The thread that feeds the decoders. A picture takes several turns of its event loop, and on the
 * page's own thread each could wait for a whole redraw.
 */

import { isHardwareWrong } from "../check/clip";
import { ORIGINAL, type Take } from "../media";
import type { DecodeCommand, DecodeEvent } from "../messages";
import { gaze, type Viewport } from "../sphere";
import { recycle, transferable } from "./image";
import { type Device, limitsOf, NO_DECODER_LIMIT, NO_SPEED_LIMIT } from "./limits";
import { imagesOf, type LateTile, type LivePicture, type Pipeline } from "./pipeline";
import { plugIn } from "./plug-in";
import { type Course, tileChooser } from "./wanted";

const device: Device = { decoders: NO_DECODER_LIMIT, speed: NO_SPEED_LIMIT };
let viewport: Viewport & Course = {
  gaze: gaze(0, 0),
  fov: [90, 90],
  expected: gaze(0, 0),
  isRushing: false,
};
let relay = "";
/** By codec: whether the hardware has been found to decode a chain wrongly. */
const checks = new Map<string, Promise<boolean>>();
let isHidden = false;
let pipeline: Pipeline | undefined;

function deliver(decoded: LivePicture): void {
  const limits = { ...limitsOf(device), original: Number(pipeline?.original.isWanted ?? 0) };
  const event: DecodeEvent = { type: "decoded", decoded, limits };
  postMessage(event, { transfer: imagesOf(decoded).map(transferable) });
}

function deliverLate(late: LateTile): void {
  const event: DecodeEvent = { type: "late", late };
  postMessage(event, { transfer: [transferable(late.image)] });
}

async function checkHardware(codec: string): Promise<boolean> {
  const isWrong = await isHardwareWrong(relay, codec);
  // The check may have held a decoder that the pool was refused.
  device.decoders = NO_DECODER_LIMIT;
  return isWrong;
}

function begin(take: Take): void {
  pipeline?.rest();
  pipeline = undefined;
  postMessage({ type: "take", take } satisfies DecodeEvent);
  if (!take.codec) return;
  const choose = tileChooser(take.layout);
  pipeline = new plugIn.Pipeline(
    take,
    take.codec,
    device,
    () => choose(viewport),
    deliver,
    deliverLate,
  );
  const [{ pool }, check] = [pipeline, checks.get(take.codec) ?? checkHardware(take.codec)];
  checks.set(take.codec, check);
  void check.then((isWrong) => (isWrong ? pool.avoidHardware() : undefined));
}

function onCommand({ data: command }: MessageEvent<DecodeCommand>): void {
  switch (command.type) {
    case "listen":
      command.port.onmessage = onCommand;
      relay = command.relay;
      break;
    case "look": {
      const hasSlowed = viewport.isRushing && !command.isRushing;
      viewport = command;
      if (hasSlowed) pipeline?.lookAgain();
      if (command.isHidden && !isHidden) pipeline?.rest();
      isHidden = command.isHidden;
      break;
    }
    case "redo":
      pipeline?.rest();
      break;
    case "take":
      begin(command.take);
      break;
    case "media":
      for (const unit of command.units)
        (unit.track === ORIGINAL ? pipeline?.original : pipeline?.units)?.add(unit);
      if (command.picture) pipeline?.units.advance(command.picture.frame);
      if (command.picture) pipeline?.original.advance(command.picture.frame);
      if (command.picture && !isHidden) pipeline?.offer(command.picture);
      else pipeline?.reconsider();
      break;
    case "taken":
      for (const buffer of command.buffers) recycle(buffer);
      if (command.take === pipeline?.take.id) pipeline?.onTaken();
  }
}

self.onmessage = onCommand;
