import { expect, test } from "vitest";
import { inReadingOrder } from "../src/notes/chat";
import type { Message } from "../src/room/types";

function message(from: number, at_ms: number): Message {
  const said = { text: `${from} ${at_ms}`, name: "", leads: from === 0, to: "everyone" } as const;
  return { kind: "message", from, turn: [at_ms, 1], at_ms, ...said };
}

test("the owner's messages are shown by date although a partition has held the first ones up", () => {
  const posts = [message(0, 4), message(7, 9), message(0, 1), message(7, 8), message(0, 2)];
  expect(inReadingOrder(posts).map((it) => it.text)).toEqual(["0 1", "7 9", "0 2", "7 8", "0 4"]);
});
