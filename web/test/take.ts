import type { Take } from "../src/core/unit";

/** A take as a camera of 60 Mbit/s declares it. */
export const TAKE: Take = {
  id: 1,
  layout: { projection: "erp", columns: 8, rows: 4 },
  fps: 30,
  base_rate: 1e6,
  level_rates: [9.6e6, 22.4e6, 60e6],
  pictures: { codec: "avc1.42c01f", width: 3840 },
  sound: true,
};
