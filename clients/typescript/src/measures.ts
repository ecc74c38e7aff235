// All times are in milliseconds, by performance.now.

const BUDGET_SIZE = 100;
/** Allowed whatever happens, so that waiting calls find out when an outage has ended. */
const RETRIES_PER_SECOND = 10;
/** Bounds the retries that fail, as a share of the calls that succeed. */
const FIRST_ATTEMPT_EARNS = 0.2;
/** More than a retry costs, so once retries work their number doubles with each round trip. */
const RETRY_EARNS = 2;

/** A token bucket for the attempts that follow a call's first. Success fills it. */
export class Budget {
  private spent = 0;
  private refilledAt = 0;

  /** Takes the price of one attempt, and tells whether there was enough. */
  spend(now: number): boolean {
    this.spent = Math.max(this.spent - (RETRIES_PER_SECOND * (now - this.refilledAt)) / 1000, 0);
    this.refilledAt = now;
    if (this.spent + 1 > BUDGET_SIZE) return false;
    this.spent++;
    return true;
  }

  earn(retriesWork: boolean): void {
    this.spent = Math.max(this.spent - (retriesWork ? RETRY_EARNS : FIRST_ATTEMPT_EARNS), 0);
  }
}

/** From half to one and a half times a delay, so that calls and clients do not return together. */
export function jittered(delay: number): number {
  return delay * (0.5 + Math.random());
}

const LEAST_STREAK = 1000;
export const STREAK_GAP = 1000;

/** A run of refusals. It is believed once it is longer than a failover, and ends when they stop coming. */
export class Streak {
  private first = -Infinity;
  private latest = -Infinity;

  extend(now: number): void {
    if (now - this.latest >= STREAK_GAP) this.first = now;
    this.latest = now;
  }

  end(): void {
    this.latest = -Infinity;
  }

  lasts(now: number): boolean {
    return now - this.latest < STREAK_GAP && this.latest - this.first >= LEAST_STREAK;
  }
}

/** With few calls, a slow spell would otherwise put off hedging long after it had ended. */
const LATENCY_MEMORY = 15_000;

/** A moving average. */
export class Latency {
  private mean = 0;
  private observedAt = 0;

  usual(now: number): number {
    return now - this.observedAt > LATENCY_MEMORY ? 0 : this.mean;
  }

  observe(took: number, now: number): void {
    const usual = this.usual(now);
    this.mean = usual + (took - usual) / 8;
    this.observedAt = now;
  }
}

/** Counts events by the second. */
export class RecentCount {
  private second = 0;
  private current = 0;
  private previous = 0;

  add(now: number): void {
    this.advance(now);
    this.current++;
  }

  /** The greater of the last whole second's count and this one's so far. */
  inLastSecond(now: number): number {
    this.advance(now);
    return Math.max(this.current, this.previous);
  }

  private advance(now: number): void {
    const second = Math.floor(now / 1000);
    if (second === this.second) return;
    this.previous = second === this.second + 1 ? this.current : 0;
    this.current = 0;
    this.second = second;
  }
}
