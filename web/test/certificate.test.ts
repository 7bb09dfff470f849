import { expect, test } from "vitest";
import { weeklyHashes } from "../src/net/certificate";

/** What `crates/transport/src/tls/weekly.rs` makes of this key at this time. */
const [KEY, THEN_MS] = ["07".repeat(91), 1_800_000_000_000];
const SHOWN = "00120675a334b7194a9809d183b3c1dce535ceafc27f16467aeebcb4ecc791fb";

test("a page pins the relay's certificate of the week, though their clocks differ by days", async () => {
  const pins = async (days: number) =>
    (await weeklyHashes(KEY, THEN_MS + days * 86_400_000)).map((hash) =>
      Buffer.from(hash).toString("hex"),
    );
  for (const days of [-3, 0, 3, 7]) expect(await pins(days)).toContain(SHOWN);
  expect(await pins(30)).not.toContain(SHOWN);
});
