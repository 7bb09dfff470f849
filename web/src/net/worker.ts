/**
 * The thread that talks to relays. They work out the link's rate from when packets arrive, so no
 * packet may wait while the page decodes or draws.
 */

import { Driver } from "./driver";
import type { Order } from "./mail";

let driver: Driver | undefined;

self.onmessage = ({ data: order }: MessageEvent<Order>) => {
  if (order.type !== "join") driver?.obey(order);
  else driver = new Driver(order.invitation, (news, transfer) => postMessage(news, { transfer }));
};
