/** Decodes a replay: as a live call while it plays, and as a still while it stands at one frame. */

import { Pipeline } from "../decode/pipeline";
import { sharedNowMs } from "../draw/queue";
import { Still } from "./still";

type Given = ConstructorParameters<typeof Pipeline>;

/** A replay stands at its first frame, and at any that is offered twice. */
export class ReplayPipeline extends Pipeline {
  private readonly given: Given;
  private offered: number | undefined;
  private still: Still | undefined;
  /** Whether the page has a picture of a still, and is not done with it. */
  private isStillUndrawn = false;

  constructor(...given: Given) {
    super(...given);
    this.given = given;
  }

  override offer(due: Parameters<Pipeline["offer"]>[0]): void {
    const { frame } = due;
    if (frame === (this.offered ?? frame)) {
      const isShown = this.offered === frame;
      this.still ??= new Still(frame, this, isShown, () => this.deliverStill());
      this.reconsider();
    } else {
      this.endStill();
      super.offer(due);
    }
    this.offered = frame;
  }

  override reconsider(): void {
    const [, , , look] = this.given;
    if (this.still) this.still.update(look());
    else super.reconsider();
  }

  override onTaken(): void {
    if (!this.isStillUndrawn) super.onTaken();
    this.isStillUndrawn = false;
    this.deliverStill();
  }

  override rest(): void {
    this.endStill();
    super.rest();
  }

  private endStill(): void {
    this.still?.close();
    this.still = undefined;
  }

  private deliverStill(): void {
    const [, , , , deliver] = this.given;
    const picture = !this.isStillUndrawn && this.still?.takeNews();
    if (!picture) return;
    // A softer picture that is still under way would replace this one for good.
    this.abandon();
    this.isStillUndrawn = true;
    deliver({ ...picture, dueMs: sharedNowMs() });
  }
}
