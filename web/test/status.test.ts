import { expect, test } from "vitest";
import { type Standing, statusOf } from "../src/status";
import { describeUplink } from "../src/ui/details";

const LIVE: Standing = { net: "live", obstacle: undefined, hasDrawn: true, lateMs: 0 };

test.each([
  [{}, "live"],
  [{ hasDrawn: false }, "connecting"],
  [{ lateMs: 3000 }, "connecting"],
  [{ lateMs: 9000 }, "broken"],
  [{ lateMs: 9000, net: "lost" }, "lost"],
  [{ obstacle: "codec", net: "connecting" }, "codec"],
  [{ obstacle: "codec", net: "ended" }, "ended"],
] as const)("with %j the status is %s", (change, status) => {
  expect(statusOf({ ...LIVE, ...change })).toBe(status);
});

test("the overlay says what the camera's uplink carries and what is left out", () => {
  for (const bandwidth of [0, 112e6])
    expect(describeUplink({ bandwidth, levels: ["whole", "whole", "whole"] })).toBe("all levels");
  expect(describeUplink({ bandwidth: 8.24e6, levels: ["whole", "partial", "none"] })).toBe(
    "8.2 Mbit/s up; middle in part; top left out",
  );
});
