import { Connection, type Dialer } from "./connection.js";

/** Bounds the connections to one node in one queue. There is one until it stalls. */
const MAX_CONNECTIONS = 8;
// A node reads no more from a connection that has this many requests unanswered, so a queue of full ones may grow.
const FULL_CONNECTION = 1024;
const MAX_FULL_CONNECTIONS = 32;
// A node is avoided for twice as long each time that it fails again soon after its return.
const LEAST_AVOIDANCE_MS = 500;
const MOST_AVOIDANCE_MS = 8000;
const PROBATION_MS = 5000;

/** What the client knows of one machine. */
export class Node {
  readonly address: string;
  private readonly queues = new Map<number, Connection[]>();
  /** Idle connections for attempts with BLOCK. There are no more than were ever in use at once. */
  private readonly spares: Connection[] = [];
  private avoidedUntil = -Infinity;
  private avoidanceMs = 0;

  constructor(
    private readonly dialer: Dialer,
    readonly host: string,
    readonly port: number,
  ) {
    this.address = `${host}:${port}`;
  }

  avoided(now: number): boolean {
    return now < this.avoidedUntil;
  }

  /** Sends calls to the other holders first, for a while. */
  avoid(now: number): void {
    if (this.avoided(now)) return;
    const relapsed = now - this.avoidedUntil < PROBATION_MS;
    this.avoidanceMs = relapsed ? Math.min(2 * this.avoidanceMs, MOST_AVOIDANCE_MS) : LEAST_AVOIDANCE_MS;
    this.avoidedUntil = now + this.avoidanceMs;
  }

  /**
   * Returns a connection that has room, and on which nothing has been waiting since `stalledBefore`.
   * It opens one if need be. At the bounds it returns the least stalled, or if all are full, any.
   */
  connection(queue: number, stalledBefore: number): Connection {
    const known = this.queues.get(queue) ?? [];
    let best: Connection | undefined;
    let bestSince = -Infinity;
    for (const candidate of known) {
      if (candidate.failure || candidate.waiting >= FULL_CONNECTION) continue;
      const since = candidate.oldest?.sent ?? Infinity;
      if (since > stalledBefore) return candidate;
      if (since > bestSince) {
        best = candidate;
        bestSince = since;
      }
    }
    const live = known.filter((candidate) => !candidate.failure);
    if (live.length >= MAX_FULL_CONNECTIONS) best ??= live[Math.floor(Math.random() * live.length)];
    if (best && live.length >= MAX_CONNECTIONS) return best;
    const opened = new Connection(this.dialer, this);
    this.queues.set(queue, [...live, opened]);
    return opened;
  }

  /** Returns a connection that an attempt with BLOCK has to itself, so that it holds up no other. */
  takeSpare(): Connection {
    let spare = this.spares.pop();
    while (spare?.failure) spare = this.spares.pop();
    return spare ?? new Connection(this.dialer, this);
  }

  returnSpare(connection: Connection): void {
    this.spares.push(connection);
  }
}
