/** How a viewer gets a first answer from a cluster in which some relays may be dead. */

import type { Connection, Net, NetEvent } from "../net";
import { type Micros, ms, NEVER } from "../unit";
import type { Place } from "../wire/message";
import { Search } from "./search";

/** The search goes on after this long without a handshake: sooner, if the relay was only a guess. */
const HANDSHAKE_WAIT = { answered: ms(1000), guessed: ms(400) };
/** How long a relay that has shaken hands gets to answer, beyond the round trip. */
const ANSWER_WAIT = ms(500);
/** A relay that says `waiting` says so again within this. Each further one is believed that longer. */
const PATIENCE_STEP = ms(1000);
const MAX_PATIENCE_STEPS = 15;
const MAX_ATTEMPTS = 4;
/** An attempt that is no longer needed is kept until this long after it was dialled. */
const SPARE_FOR = ms(1000);

/** One try at a relay. */
export interface Attempt {
  readonly place: Place;
  readonly connection: Connection;
  readonly dialled: Micros;
}

/** Dials one relay after another, without giving up on those before, until one answers. */
export class Door {
  private readonly search: Search;
  /** Oldest first. */
  private readonly attempts = new Set<Attempt>();
  /** When the next search begins. Never, while one is under way. */
  private searchAt = NEVER;
  /** Whether it knocks for a viewer whose picture has stopped. */
  private isHurried = false;
  /** How many relays have shaken hands since it began knocking. */
  private opened = 0;

  constructor(
    private readonly net: Net,
    private readonly handler: (now: Micros, attempt: Attempt, event: NetEvent) => void,
  ) {
    this.search = new Search(net, (now, place, isGuess) => {
      this.searchAt = now + HANDSHAKE_WAIT[isGuess ? "guessed" : "answered"];
      this.dial(now, place);
    });
  }

  /** When {@link wake} is next needed. */
  get deadline(): Micros {
    return Math.min(this.searchAt, this.search.deadline);
  }

  /** Adds a place to those that it tries. */
  learn(place: Place): void {
    this.search.learn(place);
  }

  /** Starts knocking at `at`, unless it is knocking already. */
  knock(at: Micros, isHurried = false): void {
    if (this.deadline === NEVER) [this.searchAt, this.isHurried, this.opened] = [at, isHurried, 0];
  }

  /** Stops knocking, and closes its attempts. */
  shut(): void {
    this.rest(NEVER);
  }

  /**
   * Stops knocking, but keeps its latest attempts for a moment. When a link comes back it first
   * delivers what it held, perhaps from a relay that has died since. And a browser counts a
   * handshake that is given up as one that has failed.
   */
  rest(now: Micros): void {
    for (const attempt of this.attempts) if (now - attempt.dialled > SPARE_FOR) this.drop(attempt);
    this.searchFrom(NEVER);
  }

  /** Lets go of an attempt that has shaken hands. */
  take(attempt: Attempt): void {
    this.attempts.delete(attempt);
  }

  /** An attempt has shaken hands, and is given time to answer. */
  awaitAnswer(now: Micros, attempt: Attempt): void {
    for (const other of this.attempts) if (other !== attempt) this.drop(other);
    this.searchFrom(now + (now - attempt.dialled) + ANSWER_WAIT);
    this.opened++;
  }

  /** A relay knows of no camera. It may only be cut off, so others are asked, ever less often. */
  bePatient(now: Micros, { dialled }: Attempt): void {
    const patience = PATIENCE_STEP * Math.min(this.opened - 1, MAX_PATIENCE_STEPS);
    this.searchFrom(Math.min(dialled + patience, now + PATIENCE_STEP));
  }

  /** An attempt has failed. */
  giveUp(now: Micros, attempt: Attempt): void {
    this.drop(attempt);
    if (this.searchAt === NEVER) return;
    this.searchAt = Math.min(this.searchAt, now + HANDSHAKE_WAIT.guessed);
  }

  /** Searches, if that is due. */
  wake(now: Micros): void {
    if (now >= this.searchAt) {
      this.searchAt = NEVER;
      this.search.start(now, this.isHurried);
    }
    this.search.wake(now);
  }

  private searchFrom(at: Micros): void {
    this.search.stop();
    this.searchAt = at;
  }

  private dial(now: Micros, place: Place): void {
    const [oldest] = this.attempts;
    if (oldest && this.attempts.size >= MAX_ATTEMPTS) this.drop(oldest);
    const connection = this.net.dial(place, (at, event) => {
      if (event.type === "opened") this.search.onOpened();
      this.handler(at, attempt, event);
    });
    const attempt: Attempt = { place, connection, dialled: now };
    this.attempts.add(attempt);
  }

  private drop(attempt: Attempt): void {
    attempt.connection.close();
    this.attempts.delete(attempt);
  }
}
