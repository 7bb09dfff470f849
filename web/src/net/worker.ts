/**
 * The thread that talks to relays. They work out the link's rate from when packets arrive, so no
 * packet may wait for decoding or drawing.
 */

import type { NetOrder } from "../mail";
import { Driver } from "./driver";

let driver: Driver | undefined;
/** The latest order of each kind that came while the page was loading the viewer. */
const early = new Map<string, NetOrder>();

self.onmessage = ({ data: order }: MessageEvent<NetOrder>) => {
  if (order.type === "join") {
    driver = new Driver(order.module, order.invitation, (news) => postMessage(news), order.port);
    for (const waiting of early.values()) driver.obey(waiting);
  } else if (driver) driver.obey(order);
  else early.set(order.type, order);
};
