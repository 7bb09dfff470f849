/**
 * Finds a relay that is worth dialling.
 *
 * A native viewer simply dials many times a second. A page must not: for five minutes, Chromium
 * doubles its delay before each handshake for every one that has failed or been given up, and
 * a dozen make that half a minute. Requests by HTTP are not counted, so relays are asked first.
 */

import type { Net } from "../net";
import { type Micros, ms, NEVER } from "../unit";
import type { Place } from "../wire/message";

/**
 * Each host is asked this often, and half as often for each request that it has left unanswered.
 * A browser gives a host six sockets, and keeps one that is connecting for minutes, while TCP tries
 * ever more rarely. So they must last through a long outage.
 */
const ROUND = ms(1000);
/** A viewer whose picture has stopped makes its first round only this far apart. */
const HURRIED_WAIT = ms(50);
/** Relays that cannot be asked are dialled on the off chance, ever more rarely until one opens. */
const GUESS_WAIT = { first: ms(400), growth: 3, longest: ms(60_000) };
const MAX_ENTRIES = 8;

/** Asks one host after another, without giving up on those before, until one answers. */
export class Search {
  /** When {@link wake} is next needed. Never, unless it is searching. */
  deadline = NEVER;
  /** The latest learned last. */
  private entries: Place[] = [];
  /** Whose turn it is to be asked, and to be guessed at. */
  private turn = 0;
  private guesses = 0;
  private hurriedAsks = 0;
  private unanswered = 0;
  private guessAt: Micros = 0;
  private guessWait = GUESS_WAIT.first;

  /** `found` ends each search. */
  constructor(
    private readonly net: Net,
    private readonly found: (now: Micros, place: Place, isGuess: boolean) => void,
  ) {}

  /** Adds a place to those that it tries, or replaces its relay's. */
  learn(place: Place): void {
    const known = this.entries.findIndex(({ relay }) => relay === place.relay);
    if (known >= 0) this.entries[known] = place;
    else this.entries = [...this.entries, place].slice(-MAX_ENTRIES);
  }

  start(now: Micros, isHurried: boolean): void {
    this.deadline = now;
    this.hurriedAsks = isHurried ? this.hosts.length : 0;
  }

  stop(): void {
    this.deadline = NEVER;
  }

  /** A handshake has succeeded, so the link is up. */
  onOpened(): void {
    [this.guessAt, this.guessWait] = [0, GUESS_WAIT.first];
  }

  /** Guesses, or asks the next host, if that is due. */
  wake(now: Micros): void {
    if (now < this.deadline) return;
    const strangers = this.entries.filter((place) => !this.net.canAsk(place));
    const guess = strangers[this.guesses % strangers.length];
    if (guess && now >= this.guessAt) {
      this.guesses++;
      this.guessAt = now + this.guessWait;
      this.guessWait = Math.min(this.guessWait * GUESS_WAIT.growth, GUESS_WAIT.longest);
      this.finish(now, guess, true);
    } else {
      this.ask(this.turn++ % this.hosts.length);
      this.deadline = now + (--this.hurriedAsks > 0 ? HURRIED_WAIT : this.wait);
    }
  }

  /** First the one that the page named, which has no place. */
  private get hosts(): (Place | undefined)[] {
    return [undefined, ...this.entries.filter((place) => this.net.canAsk(place))];
  }

  private get wait(): Micros {
    const { length } = this.hosts;
    return (ROUND * 2 ** (this.unanswered / length)) / length;
  }

  private ask(turn: number): void {
    this.unanswered++;
    this.net.ask(this.hosts[turn], (now, places) => {
      this.unanswered--;
      for (const place of places) this.learn(place);
      if (this.deadline === NEVER) return;
      this.deadline = Math.min(this.deadline, now + this.wait);
      if (!places[0]) return;
      // If this relay is of no use, the next search must not begin with it.
      this.turn = turn + 1;
      this.finish(now, places[0], false);
    });
  }

  private finish(now: Micros, place: Place, isGuess: boolean): void {
    this.stop();
    this.found(now, place, isGuess);
  }
}
