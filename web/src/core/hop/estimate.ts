/** The link's rate, from how far apart it spaces packets that queued behind one another. */

import { type Micros, ms } from "../unit";

/** The rate is the mean over about this much busy time, which averages jitter down to about 2%. */
const MEMORY = ms(250);
/** No estimate leaves these bounds, in bits a second. It begins at the first. */
const SLOWEST = 20e3;
const FASTEST = 4e9;
/** That first rate counts as this much busy time, and is forgotten after this much. */
const FIRST_WEIGHT = ms(5);
const MEASURED_AFTER = ms(100);
/**
 * The link has changed when packets have strayed this far from the estimate, beyond this share of
 * their expected time. Jitter adds up to a few milliseconds and no more.
 */
const CHANGE: Micros = 9500;
const TOLERANCE = 0.12;
const JITTER: Micros = 2000;
/** One late packet, above all an empty one, is no evidence of a change. */
const MIN_EVIDENCE_BYTES = 2000;

/** Bytes, and how long the link was busy with them. */
interface Work {
  readonly bytes: number;
  readonly busy: Micros;
}

const NO_WORK: Work = { bytes: 0, busy: 0 };

/** Adds up evidence that the link is slower than believed, or faster (a CUSUM test). */
class Suspicion {
  /** The time that the rate does not explain, beyond a tolerance. */
  private excess = 0;
  /** The samples since that was last within jitter. */
  private since = NO_WORK;

  /** Returns the samples that show a change, once jitter cannot account for them. */
  weigh(sample: Work, excess: Micros): Work | undefined {
    const { bytes, busy } = this.excess < JITTER ? NO_WORK : this.since;
    this.since = { bytes: bytes + sample.bytes, busy: busy + sample.busy };
    this.excess = Math.max(this.excess + excess, 0);
    return this.excess > CHANGE && this.since.bytes >= MIN_EVIDENCE_BYTES ? this.since : undefined;
  }
}

/** The twin of the estimate that a relay keeps. */
export class Estimate {
  /** In bits a second. */
  rate = SLOWEST;
  private work: Work = { bytes: (SLOWEST * FIRST_WEIGHT) / 8e6, busy: FIRST_WEIGHT };
  private sampled: Micros = 0;
  private slower = new Suspicion();
  private faster = new Suspicion();

  /** Whether the rate is the link's own by now. */
  get measured(): boolean {
    return this.sampled >= MEASURED_AFTER;
  }

  /** Counts a packet that arrived `busy` after the one it queued behind. */
  sample(bytes: number, busy: Micros): void {
    this.sampled += busy;
    const expected = (bytes * 8e6) / this.rate;
    const [surprise, tolerance] = [busy - expected, expected * TOLERANCE];
    const slower = this.slower.weigh({ bytes, busy }, surprise - tolerance);
    const faster = this.faster.weigh({ bytes, busy }, -surprise - tolerance);
    const since = slower ?? faster;
    if (since) {
      // Packets that arrive in one batch would otherwise show an endless rate.
      const least = (since.bytes * 8e6) / this.rate / 3;
      // Jitter can squeeze a first few packets to half their time, with none to outweigh them.
      const slack = faster && !this.measured ? JITTER : 0;
      this.work = { ...since, busy: Math.max(since.busy + slack, least) };
      [this.slower, this.faster] = [new Suspicion(), new Suspicion()];
    } else {
      const keep = Math.min(MEMORY / this.work.busy, 1);
      this.work = { bytes: this.work.bytes * keep + bytes, busy: this.work.busy * keep + busy };
    }
    const rate = Math.trunc(((this.work.bytes * 8) / this.work.busy) * 1e6);
    this.rate = Math.min(Math.max(rate, SLOWEST), FASTEST);
  }
}
