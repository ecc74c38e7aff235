import type { Attempt } from "./connection.js";
import { abortedError, blamesKey, closedError, cutOffError, removedUserError, saysCutOff } from "./errors.js";
import { LoggedOutError, saysStranded, TidemarkError } from "./errors.js";
import type { Flow } from "./flow.js";
import { jittered } from "./measures.js";
import type { Node } from "./node.js";
import type { Region } from "./region.js";
import { STRONG_LANE, wordsToSend, type WireReply, type Request } from "./request.js";

/** Bounds one call's attempts at any moment: one for each holder. */
const MAX_IN_FLIGHT = 3;
/** An attempt gets this many times as long as its call has taken so far. One that expires is wasted. */
const TIMEOUT_GROWTH = 8;
/** The longest that a node lets a request wait. */
const MAX_ATTEMPT_MS = 60_000;
// These bound the mean wait before a call tries again, and before it asks the budget again.
const LEAST_PAUSE_MS = 4;
const MAX_PAUSE_MS = 200;
const MAX_BUDGET_WAIT_MS = 500;
/** How long after its call's deadline an attempt may still be sent. */
const LATE_LIMIT_MS = 10_000;

/** Sees one request through all its attempts. */
export class Call {
  private readonly began = performance.now();
  private readonly beganByWallClock = Date.now();
  private readonly deadline: number;
  /** Kept back from each TIMEOUT so that a refusal arrives in time. Otherwise a refused write would end in doubt. */
  private readonly marginMs: number;
  /** Whether it was let through to find out whether a cut has healed. */
  private readonly probe: boolean;
  private readonly inFlight: Attempt[] = [];
  private readonly tried: Node[] = [];
  /** The best explanation so far. */
  private failure: TidemarkError | undefined;
  /** Whether a finished attempt may have taken effect. */
  private doubt = false;
  /** The holders that have said that they cannot reach a majority, since any said something else. */
  private cutOff: Set<Node> | undefined;
  /** Whether the next attempt adds no load to speak of, and so needs nothing from the budget. */
  private free = true;
  /** Whether a node's latest error was a refusal for which it did not wait. */
  private refusedAtOnce = false;
  private timer: NodeJS.Timeout | undefined;
  private immediate: NodeJS.Immediate | undefined;
  private ended = false;

  /** Throws if the flow admits no call now. */
  constructor(
    private readonly region: Region,
    private readonly flow: Flow,
    private readonly request: Request,
    private readonly resolve: (reply: WireReply) => void,
    private readonly reject: (error: TidemarkError) => void,
  ) {
    this.deadline = Math.min(this.began + region.timeoutMs + (request.blockMs ?? 0), request.deadline ?? Infinity);
    this.marginMs = Math.min((this.deadline - this.began) / 8, 250);
    if (!(this.deadline > this.began)) throw new TidemarkError("UNAVAILABLE", "the call had no time left");
    this.probe = flow.admit(this.began, request.choiceMs);
  }

  start(): void {
    this.region.calls.add(this);
    this.request.signal?.addEventListener("abort", this);
    this.launch(this.choose(this.began)!, this.began);
  }

  /** Takes the signal's event. */
  handleEvent(event: Event): void {
    this.interrupt(abortedError(event.target as AbortSignal));
  }

  interrupt(reason = closedError()): void {
    this.fail(this.verdict(reason));
  }

  /**
   * Whether the deadline is so long past that this process must have stood still. A write's id may have been forgotten
   * meanwhile, and no node can tell how long an attempt has waited here. A suspension stops the monotonic clock.
   */
  tooLate(): boolean {
    const ageMs = Math.max(performance.now() - this.began, Date.now() - this.beganByWallClock);
    return ageMs > this.deadline - this.began + LATE_LIMIT_MS;
  }

  onReply(winner: Attempt, reply: WireReply): void {
    if (this.ended) return;
    if (this.request.level !== undefined && !(Array.isArray(reply) && reply.length === 2 && reply[1]?.length)) {
      this.onFailure(winner, new TidemarkError("UNAVAILABLE", "a reply came without a token"), true);
      winner.connection.end("a reply came without a token");
      return;
    }
    const now = performance.now();
    this.retire(winner);
    this.flow.noteSuccess(winner, now);
    for (const loser of this.inFlight) {
      // Slowness is a node's own fault only if another did the same job much faster.
      if (now - loser.sent > 2 * (now - winner.sent)) loser.node.avoid(now);
    }
    // So is a refusal, if the very next node did the job. Calls that went on asking it first would each need a retry.
    if (this.tried.length === 2 && this.refusedAtOnce && winner.node !== this.tried[0]) this.tried[0]?.avoid(now);
    this.end();
    this.resolve(reply);
  }

  onFailure(failed: Attempt, error: TidemarkError, lost: boolean): void {
    if (this.ended) return;
    const now = performance.now();
    this.retire(failed);
    const broken = error.code === "UNAVAILABLE";
    this.doubt ||= lost || error.code === "UNKNOWN";
    this.free = ((broken && !lost) || this.probe) && this.tried.length < MAX_IN_FLIGHT;
    if (broken) failed.node.avoid(now);
    else this.noteRefusal(failed, error, now);
    // What a node said explains more than a broken connection.
    if (!this.failure || (this.failure.passing && !broken)) this.failure = error;

    // A read has no outcome to settle, so it need not wait for its other attempts.
    const settled = this.inFlight.length === 0 || (this.request.once === undefined && !this.failure.passing);
    if (settled && !this.mayRetry(now)) this.fail(this.verdict());
    else this.wakeIn(this.pause(), now);
  }

  private retire(attempt: Attempt): void {
    this.inFlight.splice(this.inFlight.indexOf(attempt), 1);
    if (attempt.blockMs > 0) attempt.node.returnSpare(attempt.connection);
  }

  private wakeIn(waitMs: number, now: number): void {
    clearTimeout(this.timer);
    clearImmediate(this.immediate);
    const untilMs = Math.ceil(Math.min(waitMs, this.deadline - now));
    if (untilMs > 0) this.timer = setTimeout(Call.wakeAfterReading, untilMs, this);
    else Call.wakeAfterReading(this);
  }

  /** After a busy spell timers run before sockets are read, and would give up on replies that have already come. */
  private static readonly wakeAfterReading = (call: Call): void => {
    call.immediate = setImmediate(() => call.onTimer());
  };

  private onTimer(): void {
    const now = performance.now();
    if (this.mayRetry(now)) this.retry(now);
    else if (this.inFlight.length === 0 || now >= this.deadline) this.fail(this.verdict());
    else this.wakeIn(Infinity, now);
  }

  private mayRetry(now: number): boolean {
    // A partial call is told so only if it came just before the node gave that region up.
    if (this.failure && saysStranded(this.failure) && !this.request.partial) return false;
    return (this.failure?.passing ?? true) && this.deadline - now > 2 * this.marginMs && !this.tooLate();
  }

  /**
   * Sends another attempt if the flow allows one. A call that is not allowed one waits, since its trouble may be a
   * failover. Only in a cut or an overload that has lasted does it get a refusal.
   */
  private retry(now: number): void {
    let refusal: TidemarkError | undefined;
    if (!this.free && this.flow.cutOff.lasts(now)) {
      refusal = cutOffError();
    } else {
      const target = this.choose(now);
      if (!target) return this.wakeIn(Infinity, now); // the next attempt to end brings the call back
      const allowed = this.free || this.flow.budget.spend(now);
      if (allowed) {
        this.region.suspectRoutes();
        return this.launch(target, now);
      }
      const { failure } = this;
      if (failure?.code === "OVERLOADED" && (blamesKey(failure) || this.flow.overload.lasts(now))) refusal = failure;
    }
    // A write that may have taken effect uses the rest of its time, in which it may still learn its outcome.
    if (refusal && this.inFlight.length === 0 && !this.inDoubt()) return this.fail(refusal);
    this.wakeIn(jittered(Math.min(Math.max((now - this.began) / 2, LEAST_PAUSE_MS), MAX_BUDGET_WAIT_MS)), now);
  }

  /** Sends an attempt, and sets the time for sending another beside it. */
  private launch(node: Node, now: number): void {
    const { request, flow } = this;
    const patienceMs = flow.patience(now);
    const briefMs = flow.lane.timeoutMs;
    const ageMs = now - this.began;
    const leftMs = this.deadline - now;
    const wantedMs = request.level === undefined ? briefMs : Math.max(briefMs, patienceMs, TIMEOUT_GROWTH * ageMs);
    const timeoutMs = Math.min(wantedMs, MAX_ATTEMPT_MS, leftMs - this.marginMs);
    const blockMs = request.blockMs ? Math.max(request.blockMs - ageMs, 1) : 0;
    // In a cut, a token from the far side holds up its connection. So does an attempt that is not brief.
    const queue = ((flow.lane.index * 8 + flow.homes) * 3 + flow.size) * 2 + Number(timeoutMs > briefMs);
    const connection = blockMs > 0 ? node.takeSpare() : node.connection(queue, now - Math.min(patienceMs / 4, briefMs));
    if (this.tried.length > 0 && request.tokenForRetry) request.token = request.tokenForRetry();
    const words = wordsToSend(request, timeoutMs, blockMs);
    const binary = request.binary ?? false;
    const attempt = { call: this, node, connection, words, binary, sent: now, timeoutMs, blockMs, paid: !this.free };
    this.inFlight.push(attempt);
    this.tried.push(node);
    this.free = false;
    connection.send(attempt);
    // A call that is short of time hedges early, unless it has another choice to fall back on.
    const latestMs = blockMs > 0 || request.choiceMs !== undefined ? leftMs : leftMs / 3;
    this.wakeIn(Math.min(blockMs + patienceMs * this.inFlight.length, latestMs), now);
  }

  /** Picks the holder that this call has tried least, then one that is not being avoided, then the leader. */
  private choose(now: number): Node | undefined {
    if (this.inFlight.length === MAX_IN_FLIGHT) return undefined;
    let best: Node | undefined;
    let bestRank = Infinity;
    for (const candidate of this.region.candidates(this.request)) {
      if (this.inFlight.some((attempt) => attempt.node === candidate)) continue;
      let rank = Number(candidate.avoided(now));
      for (const earlier of this.tried) rank += earlier === candidate ? 2 : 0;
      if (rank === 0) return candidate;
      if (rank < bestRank) {
        best = candidate;
        bestRank = rank;
      }
    }
    return best;
  }

  /** The wait after a failure: none until each holder has had a turn, then longer each time. */
  private pause(): number {
    if (this.tried.length < MAX_IN_FLIGHT && this.failure?.code !== "OVERLOADED") return 0;
    return jittered(Math.min(LEAST_PAUSE_MS * 2 ** (this.tried.length - 1), MAX_PAUSE_MS));
  }

  /** Tells the flow what a node's error shows about the other calls. */
  private noteRefusal(failed: Attempt, error: TidemarkError, now: number): void {
    if (blamesKey(error) && this.flow.size === 0) {
      this.refusedAtOnce = false;
      this.cutOff = undefined;
      return;
    }
    const holders = this.region.candidates(this.request).length;
    const expired = now - failed.sent > failed.timeoutMs / 2;
    // A node sheds a write whose log takes over a third of its TIMEOUT. A strong log does that with no overload once
    // its majority needs a machine that lags. So until attempts have most of a call's time, they ask for more.
    const shed = error.code === "OVERLOADED";
    const fullMs = Math.min(this.deadline - this.began, MAX_ATTEMPT_MS);
    const tooBrief = shed && this.flow.lane === STRONG_LANE && failed.timeoutMs < 0.75 * fullMs;
    if (expired || tooBrief) this.flow.latency.observe(failed.timeoutMs, now);
    if (shed && !tooBrief) this.flow.noteOverload(failed.node, holders, now);
    this.refusedAtOnce = !expired && (error.code === "NOQUORUM" || shed);
    // A node that waited first was hoping for an election. One that is cut off knows at once.
    if (expired || !saysCutOff(error)) {
      this.cutOff = undefined;
      return;
    }
    this.cutOff ??= new Set();
    this.cutOff.add(failed.node);
    // One holder's word is not enough, since it may be that machine alone which is cut off.
    if (this.cutOff.size > holders / 2) {
      this.flow.cutOff.extend(now);
      this.free = false;
    }
  }

  /** Drops the attempts that still wait in this process, so that none is sent once the call has ended. */
  private withdraw(): void {
    if (this.inFlight.length === 0) return;
    for (const attempt of this.inFlight.filter((each) => each.connection.withdraw(each))) this.retire(attempt);
  }

  private inDoubt(): boolean {
    return this.request.once !== undefined && (this.doubt || this.inFlight.length > 0);
  }

  /** The error of a call that did not succeed. `interruption` is what cut it short, if anything did. */
  private verdict(interruption?: TidemarkError): TidemarkError {
    const { once } = this.request;
    let cause = interruption ?? this.failure;
    if (!cause || (cause.code === "UNKNOWN" && once === undefined)) {
      cause = new TidemarkError("UNAVAILABLE", "no node answered in time");
    }
    if (cause instanceof LoggedOutError) cause = removedUserError();
    this.withdraw();
    if (!this.inDoubt()) return cause;
    // A refusal speaks only for its own attempt, so it cannot lift the doubt about another.
    const detail = `the write may have taken effect; the last failure was ${cause.message}`;
    return new TidemarkError("UNKNOWN", detail, { once, token: this.failure?.token, cause });
  }

  private fail(error: TidemarkError): void {
    const { choiceMs } = this.request;
    if (choiceMs !== undefined && error.passing) this.flow.noteMiss(performance.now(), choiceMs);
    this.end();
    this.reject(error);
  }

  private end(): void {
    this.ended = true;
    clearTimeout(this.timer);
    clearImmediate(this.immediate);
    this.request.signal?.removeEventListener("abort", this);
    this.region.calls.delete(this);
    this.flow.leave();
    this.withdraw();
    for (const attempt of this.inFlight) {
      if (attempt.blockMs > 0) attempt.connection.end("nobody waits for this reply");
    }
  }
}
