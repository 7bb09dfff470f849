/**
 * The thread that talks to relays. They work out the link's rate from when packets arrive, so no
 * packet may wait for decoding or drawing.
 */

import type { NetOrder } from "../mail";
import { Driver } from "./driver";

let driver: Driver | undefined;

self.onmessage = ({ data: order }: MessageEvent<NetOrder>) => {
  if (order.type !== "join") driver?.obey(order);
  else driver = new Driver(order.invitation, (news) => postMessage(news), order.port);
};
