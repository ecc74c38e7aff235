import { connect, type Socket } from "node:net";
import type { ConnectionOptions } from "node:tls";
import { Command, Redis } from "ioredis";
import { LoggedOutError, parseError, removedUserError, TidemarkError } from "./errors.js";
import type { Node } from "./node.js";
import type { Bytes, WireReply } from "./request.js";

/** Allows for the four round trips of a secure login. A call meanwhile asks other nodes. */
export const DIAL_TIMEOUT_MS = 3000;
// A connection is given up when its node has owed a reply for the first of these,
// and that attempt's TIMEOUT has been over for the second.
export const SILENCE_LIMIT_MS = 3000;
const REPLY_GRACE_MS = 1000;
const WATCH_INTERVAL_MS = 250;
/**
 * How long an unused connection is kept. A node refuses writes with ids on one that has been silent for two minutes,
 * and its latest request may have waited for one of those.
 */
const LONGEST_IDLE_MS = 30_000;
// Past either of these a connection refuses attempts.
const MAX_WAITING = 4096;
const MAX_UNSENT_SIZE = 16 << 20;

/** One sending of a request. Unless it is withdrawn, its call is told of the outcome once, and never during `send`. */
export interface Attempt {
  readonly call: {
    tooLate(): boolean;
    onReply(attempt: Attempt, reply: WireReply): void;
    /** `lost` means that the node may have got the request, but its answer will never come. */
    onFailure(attempt: Attempt, error: TidemarkError, lost: boolean): void;
  };
  readonly node: Node;
  readonly connection: Connection;
  readonly words: Bytes[];
  readonly binary: boolean;
  readonly sent: number;
  readonly timeoutMs: number;
  readonly blockMs: number;
  /** Whether the budget was charged for it. */
  readonly paid: boolean;
}

/** What all of a client's connections share. */
export interface Dialer {
  readonly tls?: ConnectionOptions;
  /** The arguments of AUTH. It is a function so that a client that is logged shows no password. */
  readonly login?: () => string[];
  /** Of the first node that answered. */
  region?: string;
  readonly open: Set<Connection>;
}

function sizeOf(attempt: Attempt): number {
  let size = 0;
  for (const word of attempt.words) size += word.length;
  return size;
}

function isReplyError(error: unknown): error is Error {
  return error instanceof Error && error.name === "ReplyError";
}

/** Pipelines attempts to a node, over one socket. Once that fails, the connection has ended for good. */
export class Connection {
  /** Why it has ended, if it has. */
  failure: TidemarkError | undefined;
  private readonly redis: Redis;
  private readonly beneathTls: Socket | undefined;
  private readonly watchdog = setInterval(() => setImmediate(() => this.watch()), WATCH_INTERVAL_MS);
  private unsent: Attempt[] = [];
  private unsentSize = 0;
  /** Those that have been written, oldest first. */
  private unanswered: Attempt[] = [];
  private ready = false;
  /** Being opened or dialled counts as a reply. */
  private repliedAt = performance.now();

  constructor(
    private readonly dialer: Dialer,
    private readonly node: Node,
  ) {
    const { host, port } = node;
    // Only a TCP socket can be reset, and a TLS socket does not give up the one beneath it.
    this.beneathTls = dialer.tls && connect({ host, port, noDelay: true }).on("error", (error) => this.end(error));
    // The library must never queue, reconnect or resend: it would send a write however late, when its id is forgotten.
    this.redis = new Redis({
      host,
      port,
      tls: dialer.tls && { ...dialer.tls, socket: this.beneathTls },
      protocol: 2,
      stringNumbers: true,
      lazyConnect: true,
      retryStrategy: null,
      enableOfflineQueue: false,
      autoResendUnfulfilledCommands: false,
      maintNotifications: "disabled",
      enableReadyCheck: false,
      disableClientInfo: true,
    });
    this.redis.on("error", (error) => this.end(error));
    this.redis.on("end", () => this.end("the node closed the connection"));
    dialer.open.add(this);
    this.dial().catch((error: unknown) => this.end(error));
  }

  get waiting(): number {
    return this.unsent.length + this.unanswered.length;
  }

  get oldest(): Attempt | undefined {
    return this.unanswered[0] ?? this.unsent[0];
  }

  send(attempt: Attempt): void {
    if (this.waiting >= MAX_WAITING || this.unsentSize >= MAX_UNSENT_SIZE) {
      const refusal = new TidemarkError("OVERLOADED", `too many requests are waiting for ${this.node.address}`);
      queueMicrotask(() => attempt.call.onFailure(attempt, refusal, false));
      return;
    }
    this.unsent.push(attempt);
    this.unsentSize += sizeOf(attempt);
    // A write costs as much as several calls. So callers that are ready to run go first, and their requests share it.
    if (this.unsent.length === 1) process.nextTick(this.flush);
  }

  /** Keeps an attempt from being sent, and gives false if it is too late for that. */
  withdraw(attempt: Attempt): boolean {
    const index = this.unsent.indexOf(attempt);
    if (index < 0) return false;
    this.unsent.splice(index, 1);
    this.unsentSize -= sizeOf(attempt);
    return true;
  }

  /** Gives the connection up, and fails all that wait on it. Any that was sent may have run, but for `refused`. */
  end(cause: unknown, refused?: Attempt): void {
    if (this.failure) return;
    const detail = `${this.node.address}: ${cause instanceof Error ? cause.message : String(cause)}`;
    let failure = isReplyError(cause) ? parseError(cause.message) : new TidemarkError("UNAVAILABLE", detail);
    if (failure.code === "WRONGPASS" && this.dialer.region !== undefined) failure = removedUserError();
    if (cause instanceof LoggedOutError) failure = cause;
    this.failure = failure;
    clearInterval(this.watchdog);
    this.dialer.open.delete(this);
    this.discardSocket();
    const { unanswered, unsent } = this;
    this.unanswered = [];
    this.unsent = [];
    for (const attempt of unanswered) attempt.call.onFailure(attempt, failure, attempt !== refused);
    for (const attempt of unsent) attempt.call.onFailure(attempt, failure, false);
  }

  /**
   * Refuses a node of another region than the first that answered. An address may come to lead to one,
   * where a weaker write's id is unknown, so that its repeat would count again.
   */
  private async dial(): Promise<void> {
    await this.redis.connect();
    if (this.dialer.login) await this.redis.call("AUTH", this.dialer.login());
    const region = /^region:(.*)$/m.exec(await this.redis.info("server"))?.[1];
    if (region === undefined) throw new Error("this is not a Tidemark node");
    this.dialer.region ??= region;
    if (region !== this.dialer.region) {
      throw new Error(`this address now leads to the region ${region}, and not to ${this.dialer.region}`);
    }
    this.ready = true;
    this.repliedAt = performance.now();
    this.redis.stream.on("drain", this.flush);
    this.flush();
  }

  /** Attempts wait here and not in the socket's buffer, where nothing would look at their age. */
  private readonly flush = (): void => {
    if (!this.ready || this.failure) return;
    const stream = this.redis.stream;
    let late = false;
    let written = 0;
    stream.cork();
    for (const attempt of this.unsent) {
      late = attempt.call.tooLate();
      if (late || stream.writableNeedDrain) break;
      this.write(attempt);
      written++;
    }
    this.unsent.splice(0, written);
    if (late) this.end("a request waited here until long after its deadline, as if this process had been paused");
    else stream.uncork();
  };

  private write(attempt: Attempt): void {
    const { words, call } = attempt;
    const command = new Command(String(words[0]), words.slice(1), { replyEncoding: attempt.binary ? null : "utf8" });
    this.unsentSize -= sizeOf(attempt);
    this.unanswered.push(attempt);
    this.redis.sendCommand(command);
    command.promise.then(
      (reply: WireReply) => {
        const awaited = this.settle(attempt);
        if (awaited) call.onReply(attempt, reply);
      },
      (error: unknown) => {
        if (!isReplyError(error)) return this.end(error);
        const failure = parseError(error.message);
        // That lasts even if the user is put back. A new connection finds out whether it has been.
        if (failure.code === "NOAUTH") return this.end(new LoggedOutError(), attempt);
        const awaited = this.settle(attempt);
        if (awaited) call.onFailure(attempt, failure, false);
      },
    );
  }

  /** Takes an attempt that has been answered, and tells whether it was still waiting. */
  private settle(attempt: Attempt): boolean {
    const index = this.unanswered.indexOf(attempt);
    if (index === 0) this.unanswered.shift();
    else if (index > 0) this.unanswered.splice(index, 1);
    this.repliedAt = performance.now();
    return index >= 0;
  }

  private watch(): void {
    const now = performance.now();
    const silentMs = now - this.repliedAt;
    const first = this.oldest;
    if (!this.ready) {
      if (silentMs >= DIAL_TIMEOUT_MS) this.end("connecting took too long");
    } else if (!first) {
      if (silentMs > LONGEST_IDLE_MS) this.end("the connection is no longer needed");
    } else if (silentMs > SILENCE_LIMIT_MS) {
      const dueMs = Math.max(SILENCE_LIMIT_MS, first.blockMs + first.timeoutMs + REPLY_GRACE_MS);
      if (now - first.sent > dueMs) this.end("the node is silent");
    }
  }

  /**
   * Drops what the socket has yet to send. The system would otherwise go on trying to deliver attempts
   * that have been given up, and no node could tell how old they were.
   */
  private discardSocket(): void {
    const stream = this.redis.stream as Socket | undefined;
    if (!stream) this.redis.disconnect();
    else if (this.ready && stream.writable) (this.beneathTls ?? stream).resetAndDestroy();
    stream?.destroy();
    this.beneathTls?.destroy();
  }
}
