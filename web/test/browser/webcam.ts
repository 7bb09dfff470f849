/** A file as Chromium's camera, whose pictures bear their numbers, and a look at what a page sends of it. */

import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { SQUARE_DEG } from "./squares";

/** The squares, in a picture of one pixel for each of them. */
const CELLS = { width: 4, height: 4 };

/** What Chromium plays in a loop, at 30 frames/s. */
export class Webcam {
  private readonly folder = mkdtempSync(join(tmpdir(), "panorelay-webcam-"));
  readonly flags: string[];

  /**
   * The view turns once around in each loop of so many `pictures`. The `source` is ffmpeg's input.
   * A file of y4m is large, but takes no time to decode.
   */
  constructor(
    [width, height]: readonly [number, number],
    pictures: number,
    { format = "mjpeg", source = "-f lavfi -i testsrc2" } = {},
  ) {
    const file = join(this.folder, `camera.${format}`);
    this.flags = [`--use-file-for-fake-video-capture=${file}`];
    const [across, down] = [width / 360, height / 180].map((it) => Math.round(4 * SQUARE_DEG * it));
    const bits = "geq='255*mod(floor(N/pow(2,X+4*Y)),2)'";
    const filters = [
      `color=s=${CELLS.width}x${CELLS.height}:r=30,format=gray,${bits},scale=${across}:${down}:flags=neighbor[squares]`,
      `[0:v]fps=30,scale=${width}:${height},setsar=1,scroll=h=${1 / pictures}[scene]`,
      "[scene][squares]overlay=(W-w)/2:(H-h)/2,format=yuv420p",
    ];
    const output = `-frames:v ${pictures} -q:v 8 ${file}`;
    execFileSync(
      "ffmpeg",
      `-v error ${source} -filter_complex ${filters.join(";")} ${output}`.split(" "),
    );
  }

  remove(): void {
    rmSync(this.folder, { recursive: true });
  }
}

/** The number of each picture of a video file. */
export function numbersIn(file: string): number[] {
  const crop = `crop=iw*${SQUARE_DEG}/90:ih*${SQUARE_DEG}/45,scale=4:4:flags=area,format=gray`;
  const args = `-v error -i ${file} -vf ${crop} -vsync passthrough -f rawvideo -`.split(" ");
  const cells = execFileSync("ffmpeg", args);
  return Array.from({ length: cells.length / 16 }, (_, nth) =>
    cells
      .subarray(16 * nth, 16 * nth + 16)
      .reduce((sum, it, bit) => sum | (Number(it > 128) << bit), 0),
  );
}

/** The connections that a page makes from now on. */
export async function spyOnSender(page: Page) {
  const connections = await page.evaluateHandle(() => {
    const connections: RTCPeerConnection[] = [];
    globalThis.RTCPeerConnection = class extends RTCPeerConnection {
      constructor(settings?: RTCConfiguration) {
        super(settings);
        connections.push(this);
      }
    };
    return connections;
  });
  /** The browser's report of the pictures that its newest connection has sent. */
  const report = () =>
    connections.evaluate(async (all) => {
      const reports = [...((await all.at(-1)?.getSenders()[0]?.getStats())?.values() ?? [])];
      const codec = reports.find((it) => it.type === "codec")?.mimeType;
      const sent = reports.find((it) => it.type === "outbound-rtp");
      return { ...sent, codec } as Required<RTCOutboundRtpStreamStats> & { codec: string };
    });
  return { connections, report };
}

/** Opens *Go live* on a call's card, and waits until it could start. */
export async function chooseCamera(page: Page) {
  await page.getByRole("button", { name: "Go live with a USB camera" }).first().click();
  const start = page.getByRole("button", { name: "Go live", exact: true });
  await start.and(page.locator("[aria-disabled=false]")).waitFor();
  return start;
}
