import type { Attempt } from "./connection.js";
import { cutOffError, TidemarkError } from "./errors.js";
import { Budget, jittered, Latency, RecentCount, Streak, STREAK_GAP } from "./measures.js";
import type { Node } from "./node.js";
import type { Lane } from "./request.js";

/** The mean time between the calls that are let through to find out whether a cut has healed. */
const PROBE_GAP_MS = 100;
/** These are admitted even in an overload in which nothing is answered, and find out when it has ended. */
const LEAST_OPEN_CALLS = 16;
/** A choice of ranked reads that has failed this often in a row is passed over for a while. */
const MOST_MISSES = 3;

/**
 * The calls that fare alike: those of one lane and size, to one shard, whose tokens are at home in the same regions.
 * They share what is learnt of latency, a budget for retries and a breaker. Trouble in one flow takes nothing from the
 * rest. journal/go-client-retries.md has the reasons for each rule.
 */
export class Flow {
  readonly budget = new Budget();
  readonly latency = new Latency();
  /** Follows the calls to which most holders have said that they cannot reach a majority. */
  readonly cutOff = new Streak();
  /** Follows the attempts that were shed while most holders were shedding. */
  readonly overload = new Streak();
  private readonly shedAt = new Map<Node, number>();
  private readonly answered = new RecentCount();
  private open = 0;
  private nextProbe = 0;
  private misses = 0;
  private passedOverUntil = 0;

  constructor(
    readonly lane: Lane,
    readonly homes: number,
    readonly size: number,
  ) {}

  /** How long an attempt may take before another node is asked. It grows when every node is slow. */
  patience(now: number): number {
    return Math.max(this.lane.leastHedgeMs, 4 * this.latency.usual(now));
  }

  /**
   * Throws the error with which a new call must fail at once, if any. Otherwise the call must end with `leave`.
   * Tells whether the call is a probe, which may ask every holder whatever is left of the budget.
   */
  admit(now: number, choiceMs: number | undefined): boolean {
    if (choiceMs !== undefined && this.misses >= MOST_MISSES) {
      if (now < this.passedOverUntil) throw new TidemarkError("UNAVAILABLE", "this choice has lately failed");
      this.passOver(now, choiceMs);
    }
    if (this.overload.lasts(now)) {
      const mostOpen = Math.max(LEAST_OPEN_CALLS, this.lane.openSeconds * this.answered.inLastSecond(now));
      if (this.open >= mostOpen) {
        throw new TidemarkError("OVERLOADED", "the nodes are shedding load, so the call was not sent; retry later");
      }
    }
    const probe = this.cutOff.lasts(now);
    if (probe) {
      if (now < this.nextProbe) throw cutOffError();
      this.nextProbe = now + jittered(PROBE_GAP_MS);
    }
    this.open++;
    return probe;
  }

  leave(): void {
    this.open--;
  }

  noteSuccess(attempt: Attempt, now: number): void {
    // A sample is capped, so that one stall does not put off hedging.
    if (attempt.blockMs === 0) this.latency.observe(Math.min(now - attempt.sent, this.patience(now)), now);
    // In an overload a retry succeeds only in place of some other attempt, which is no reason to send more.
    this.budget.earn(attempt.paid && !this.overload.lasts(now));
    this.answered.add(now);
    this.cutOff.end();
    this.misses = 0;
  }

  /** Believes no node by itself. One may have stalled or be out of room, and the others then take its calls. */
  noteOverload(shedder: Node, holders: number, now: number): void {
    this.shedAt.set(shedder, now);
    for (const [node, at] of this.shedAt) {
      if (now - at >= STREAK_GAP) this.shedAt.delete(node);
    }
    if (this.shedAt.size > holders / 2) this.overload.extend(now);
  }

  /** Takes a ranked read that did not get this choice in time. */
  noteMiss(now: number, choiceMs: number): void {
    this.misses++;
    this.passOver(now, choiceMs);
  }

  private passOver(now: number, choiceMs: number): void {
    this.passedOverUntil = now + Math.min(Math.max(4 * choiceMs, 1000), 5000);
  }
}
