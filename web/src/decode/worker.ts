/**
 * The thread that feeds the decoders. A picture takes several turns of its event loop, and on the
 * page's own thread each could wait for a whole redraw.
 */

import type { DecodeNews, DecodeOrder, Sight } from "../mail";
import { gaze } from "../sphere";
import { Budget } from "./budget";
import { transferable } from "./image";
import { type Decoded, imagesOf } from "./pool";
import { Stage } from "./stage";

const budget = new Budget(navigator.hardwareConcurrency ?? 4);
let sight: Sight = { gaze: gaze(0, 0), fov: [90, 90] };
let stage: Stage | undefined;

function deliver(decoded: Decoded): void {
  const news: DecodeNews = { type: "decoded", decoded, affordable: budget.decoders };
  postMessage(news, { transfer: imagesOf(decoded).map(transferable) });
}

function obey({ data: order }: MessageEvent<DecodeOrder>): void {
  switch (order.type) {
    case "listen":
      order.port.onmessage = obey;
      break;
    case "look":
      sight = order;
      break;
    case "take": {
      const { take } = order;
      stage?.close();
      stage = take.codec ? new Stage(take, take.codec, budget, () => sight, deliver) : undefined;
      postMessage(order satisfies DecodeNews);
      break;
    }
    case "units":
      for (const unit of order.units) stage?.shelf.add(unit);
      break;
    case "picture":
      stage?.offer(order.picture);
      break;
    case "taken":
      if (order.take === stage?.take.id) stage?.onTaken();
  }
}

self.onmessage = obey;
