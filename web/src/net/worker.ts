/**
 * The thread that talks to relays. They work out the link's rate from when packets arrive, so no
 * packet may wait for decoding or drawing.
 */

import type { NetCommand, NetEvent } from "../messages";
import { Driver } from "./driver";

let driver: Driver | undefined;
/** The latest command on each subject that came while the page was loading the viewer. */
const early = new Map<string, NetCommand>();

function subjectOf(command: NetCommand): string {
  if (command.type !== "room") return command.type;
  const { input } = command;
  if (input === "end") return input;
  return "rule" in input ? `rule ${input.rule.participant}` : `room ${Object.keys(input)}`;
}

self.onmessage = ({ data: command }: MessageEvent<NetCommand>) => {
  if (command.type === "join") {
    if (!isSecureContext && command.invitation.video)
      return postMessage({ type: "sandboxed" } satisfies NetEvent);
    driver = new Driver(
      command.module,
      command.invitation,
      command.credentials,
      (event) => postMessage(event),
      command.port,
    );
    for (const waiting of early.values()) driver.onCommand(waiting);
  } else if (driver) driver.onCommand(command);
  else {
    // A map keeps the place of a key's first entry, and commands must keep their order.
    early.delete(subjectOf(command));
    early.set(subjectOf(command), command);
  }
};
