/** How a viewer gets a first answer from a cluster in which some relays may be dead. */

import type { Connection, Dial, NetEvent } from "../net";
import { type Micros, ms, NEVER } from "../unit";
import type { Place } from "../wire/message";

/**
 * The next place is tried after this long without a handshake, and the wait then doubles. It is
 * longer than a native viewer's, because browsers punish a page for each handshake that fails.
 */
const FIRST_WAIT = ms(400);
const LONGEST_WAIT = ms(1000);
/** How long a relay that has shaken hands gets to answer, beyond the round trip. */
const ANSWER_WAIT = ms(500);
/** A relay that says `waiting` says so again within this. Each further one is believed that longer. */
const PATIENCE_STEP = ms(1000);
const MAX_PATIENCE_STEPS = 15;
const MAX_ATTEMPTS = 4;
const MAX_ENTRIES = 8;

/** Dials one place after another, without giving up on those before, until one answers. */
export class Door {
  /** When {@link wake} is next needed. */
  deadline = NEVER;
  /** The latest learned last. */
  private entries: Place[] = [];
  /** Oldest first. */
  private readonly attempts = new Set<Connection>();
  /** The tries since it began knocking, and since it was made. */
  private turn = 0;
  private dials = 0;
  private openedAt: Micros = 0;
  private wait = FIRST_WAIT;

  constructor(
    private readonly dial: Dial,
    private readonly handler: (
      now: Micros,
      place: Place,
      connection: Connection,
      event: NetEvent,
    ) => void,
  ) {}

  /** Adds a place to those that it tries in turn, or replaces its relay's. */
  learn(place: Place): void {
    const known = this.entries.findIndex(({ relay }) => relay === place.relay);
    if (known >= 0) this.entries[known] = place;
    else this.entries = [...this.entries, place].slice(-MAX_ENTRIES);
  }

  /** Starts knocking at `at`, unless it is knocking already. */
  knock(at: Micros): void {
    if (this.deadline !== NEVER || this.entries.length === 0) return;
    this.deadline = at;
    this.wait = FIRST_WAIT;
    this.turn = 0;
  }

  /** Stops knocking, and closes its attempts. */
  shut(): void {
    for (const attempt of this.attempts) this.drop(attempt);
    this.deadline = NEVER;
  }

  /** Lets go of an attempt that has been answered, and closes the others. */
  pass(attempt: Connection): void {
    this.attempts.delete(attempt);
    this.shut();
  }

  /** A relay knows of no camera. It may only be cut off, so others are asked, ever less often. */
  bePatient(now: Micros): void {
    const patience = PATIENCE_STEP * Math.min(this.turn - 1, MAX_PATIENCE_STEPS);
    this.deadline = Math.min(this.openedAt + patience, now + PATIENCE_STEP);
  }

  /** An attempt has failed. */
  giveUp(now: Micros, attempt: Connection): void {
    this.drop(attempt);
    this.deadline = Math.min(this.deadline, now + this.wait);
  }

  /** Dials the next place, if that is due. */
  wake(now: Micros): void {
    if (now < this.deadline) return;
    this.deadline = now + this.wait;
    const place = this.entries[this.dials++ % this.entries.length];
    if (!place) return;
    // Every place gets a quick first try.
    if (++this.turn >= this.entries.length) this.wait = Math.min(this.wait * 2, LONGEST_WAIT);
    const [oldest] = this.attempts;
    if (oldest && this.attempts.size >= MAX_ATTEMPTS) this.drop(oldest);
    const attempt: Connection = this.dial(place, (at, event) => {
      if (event.type === "opened") {
        for (const other of this.attempts) if (other !== attempt) this.drop(other);
        this.openedAt = at;
        this.deadline = at + (at - now) + ANSWER_WAIT;
      }
      this.handler(at, place, attempt, event);
    });
    this.attempts.add(attempt);
  }

  private drop(attempt: Connection): void {
    attempt.close();
    this.attempts.delete(attempt);
  }
}
