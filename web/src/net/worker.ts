/**
 * The thread that talks to relays. They work out the link's rate from when packets arrive, so no
 * packet may wait for decoding or drawing.
 */

import type { NetCommand } from "../messages";
import { Driver } from "./driver";

let driver: Driver | undefined;
/** The latest command of each kind that came while the page was loading the viewer. */
const early = new Map<string, NetCommand>();

self.onmessage = ({ data: command }: MessageEvent<NetCommand>) => {
  if (command.type === "join") {
    driver = new Driver(
      command.module,
      command.invitation,
      (event) => postMessage(event),
      command.port,
    );
    for (const waiting of early.values()) driver.onCommand(waiting);
  } else if (driver) driver.onCommand(command);
  else early.set(command.type, command);
};
