/** What a viewer has on its screen. */

import type { Replay } from "../replay/viewer";
import type { Viewer } from "../viewer";

export const isReplay = (viewer: Viewer): viewer is Replay => "moment" in viewer;

/** The take that is shown, and how far into it. A page without a picture has neither. */
export function momentOf(viewer: Viewer): { take?: number | undefined; atS?: number } {
  if (isReplay(viewer)) return viewer.moment;
  const [{ take }, { frame }] = [viewer, viewer.drawn];
  return take && frame !== undefined ? { take: take.id, atS: frame / take.fps } : {};
}
