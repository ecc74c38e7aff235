import { createSecureContext, type ConnectionOptions } from "node:tls";
import { Call } from "./call.js";
import { DIAL_TIMEOUT_MS, SILENCE_LIMIT_MS, type Dialer } from "./connection.js";
import { Doubts } from "./doubts.js";
import { abortedError, closedError, TidemarkError } from "./errors.js";
import { Flow } from "./flow.js";
import { Node } from "./node.js";
import { Overlaps } from "./overlaps.js";
import { asList } from "./replies.js";
import { homesOf, laneOf, namesSeveralKeys, removes, sizeClassOf, type WireReply, type Request } from "./request.js";
import { Routes } from "./routes.js";

export interface ClientOptions {
  /**
   * Some nodes of one region, as host:port. The client learns the rest from whichever answers, and never leaves that
   * region. It asks these again if none of those that it has learnt answers.
   */
  addresses: readonly string[];
  /** The longest that a call may take, retries included. The default is 10 seconds, and the most 10 minutes. */
  timeoutMs?: number;
  /** Secures every connection. Give the cluster's ca.pem as `ca`, and each node's host is checked against it. */
  tls?: ConnectionOptions;
  /** The default is "default". */
  user?: string;
  /** Without TLS it crosses the network unencrypted. */
  password?: string;
}

/** Keeps retries well inside the 15 minutes for which a ONCE id is remembered. */
const MAX_TIMEOUT_MS = 600_000;
// Routes are refreshed this often when all is well, and no faster than this when it is not.
const REFRESH_INTERVAL_MS = 2000;
const LEAST_REFRESH_INTERVAL_MS = 100;

function parseAddress(address: string, dialer: Dialer): Node {
  const [, host, port] = /^\[?([^[\]/]+?)\]?:(\d+)$/.exec(address) ?? [];
  if (host === undefined || Number(port) > 65535) throw new TypeError(`the address "${address}" is not host:port`);
  return new Node(dialer, host, Number(port));
}

/** Puts lengths of time into 34 classes, so that the number of flows is bounded. */
function classOf(milliseconds: number | undefined): number {
  return milliseconds === undefined ? 0 : 33 - Math.clz32(milliseconds);
}

/** A client's knowledge of its region: its routes, flows and connections. */
export class Region {
  readonly overlaps = new Overlaps();
  readonly timeoutMs: number;
  readonly doubts = new Doubts();
  readonly calls = new Set<Call>();
  routes: Routes;
  private readonly dialer: Dialer;
  private readonly seeds: Node[];
  private readonly flows = new Map<number, Flow>();
  private refresher: NodeJS.Timeout | undefined;
  /** Infinite while a refresh is under way. */
  private refreshedAt = Infinity;
  private suspect = false;
  private closed = false;

  constructor({ addresses, timeoutMs = 10_000, tls, user = "default", password }: ClientOptions) {
    if (addresses.length === 0) throw new TypeError("addresses must name at least one node");
    if (!(timeoutMs > 0)) throw new RangeError("timeoutMs must be positive");
    this.timeoutMs = Math.min(timeoutMs, MAX_TIMEOUT_MS);
    this.dialer = {
      tls: tls && { secureContext: createSecureContext(tls), ...tls },
      login: password ? () => [user, password] : undefined,
      open: new Set(),
    };
    this.seeds = addresses.map((address) => parseAddress(address, this.dialer));
    this.routes = new Routes([], [], this.dialer);
  }

  async open(): Promise<void> {
    await this.refresh(this.seeds, this.timeoutMs);
    this.refreshedAt = performance.now();
    this.refresher = setInterval(() => void this.keepRoutesFresh(), LEAST_REFRESH_INTERVAL_MS);
  }

  close(): void {
    this.closed = true;
    clearInterval(this.refresher);
    // Connections go first, so that a write which was never sent does not end in doubt.
    for (const connection of this.dialer.open) connection.end("the client is closed");
    for (const call of this.calls) call.interrupt();
  }

  /** Returns the first successful reply to a request. */
  execute(request: Request): Promise<WireReply> {
    return new Promise((resolve, reject) => {
      if (this.closed) throw closedError();
      if (request.signal?.aborted) throw abortedError(request.signal);
      new Call(this, this.flowOf(request), request, resolve, reject).start();
    });
  }

  /** Lists the nodes that could take a request, best first. */
  candidates(request: Request): Node[] {
    const holders = request.shard === undefined ? undefined : this.routes.holders[request.shard];
    if (holders) return holders;
    const nodes = request.among ?? this.routes.nodes;
    const start = Math.floor(Math.random() * nodes.length);
    return [...nodes.slice(start), ...nodes.slice(0, start)];
  }

  /** Asks for an early refresh, as trouble often means that a leader is changing. */
  suspectRoutes(): void {
    this.suspect = true;
  }

  private flowOf(request: Request): Flow {
    const lane = laneOf(request);
    const homes = homesOf(request);
    const shard = namesSeveralKeys(request) ? -2 : (request.shard ?? -1);
    const choice = request.choiceMs === undefined ? 0 : classOf(request.choiceMs) * 64 + classOf(request.freshMs);
    const size = sizeClassOf(request);
    const key = ((((shard * 4096 + choice) * 8 + lane.index) * 8 + homes) * 3 + size) * 2 + Number(removes(request));
    let flow = this.flows.get(key);
    if (!flow) {
      flow = new Flow(lane, homes, size);
      this.flows.set(key, flow);
    }
    return flow;
  }

  private async refresh(among: Node[], withinMs: number): Promise<void> {
    const reply = await this.execute({ words: ["CLUSTER", "SHARDS"], among, deadline: performance.now() + withinMs });
    const routes = new Routes(asList(reply), [...this.seeds, ...this.routes.nodes], this.dialer);
    if (routes.nodes.length === 0) throw new TidemarkError("ERR", "the node's reply to CLUSTER SHARDS is empty");
    this.routes = routes;
  }

  private async keepRoutesFresh(): Promise<void> {
    const intervalMs = this.suspect ? 0 : REFRESH_INTERVAL_MS;
    if (performance.now() < this.refreshedAt + intervalMs) return;
    this.refreshedAt = Infinity;
    this.suspect = false;
    // The seeds come second, since one may be a machine that has left, and has old routes.
    for (const among of [this.routes.nodes, this.seeds]) {
      try {
        await this.refresh(among, SILENCE_LIMIT_MS + DIAL_TIMEOUT_MS);
        break;
      } catch {
        // If both fail, the old routes are the best that there is.
      }
    }
    this.refreshedAt = performance.now();
  }
}
