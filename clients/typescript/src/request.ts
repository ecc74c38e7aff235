import type { Node } from "./node.js";
import { atHomeIn, EVERYWHERE } from "./tokens.js";

/** The guarantee that a call asks for. */
export type Level = "strong" | "causal" | "eventual";
/** A string stands for its UTF-8. */
export type Bytes = string | Buffer;
/** An integer comes as its decimal digits, since a number cannot hold them all. */
export type WireReply = Bytes | null | WireReply[];

/** A caller may reuse its buffer as soon as a method has returned, but attempts are written later. */
export function owned<Word extends Bytes | undefined>(word: Word): Word {
  return Buffer.isBuffer(word) ? (Buffer.from(word) as Word) : word;
}

/** What a call sends, the same at every attempt but for its TIMEOUT and BLOCK, and any tokens that a retry adds. */
export interface Request {
  words: Bytes[];
  /** Absent from a command that is about the cluster and not its data. */
  level?: Level;
  token?: string;
  tokenForRetry?: () => string;
  /** Set on every write, and only on writes. */
  once?: string;
  freshMs?: number;
  /** Whether the node may leave out what is stranded. */
  partial?: boolean;
  blockMs?: number;
  /** Absent if any node will do. */
  shard?: number;
  /** The nodes to ask, in place of those that the routes name. */
  among?: Node[];
  /** Whether the reply is to have buffers, and not strings. */
  binary?: boolean;
  /** By `performance.now`. The client's timeout applies too. */
  deadline?: number;
  /** Set on a ranked read that has a later choice to fall back on: the time that its choice has in all. */
  choiceMs?: number;
  signal?: AbortSignal;
}

/** Requests that take about as long as each other. Replies come in order, so each lane has its own connections. */
export interface Lane {
  readonly index: number;
  /** The soonest that a second node is asked. */
  readonly leastHedgeMs: number;
  /** The TIMEOUT of a brief attempt. */
  readonly timeoutMs: number;
  /** How many seconds' work stays open in an overload. Less than a call takes would idle the nodes. */
  readonly openSeconds: number;
}

const READ_LANE: Lane = { index: 0, leastHedgeMs: 20, timeoutMs: 250, openSeconds: 1 };
const WRITE_LANE: Lane = { index: 1, leastHedgeMs: 50, timeoutMs: 500, openSeconds: 1 };
export const STRONG_LANE: Lane = { index: 2, leastHedgeMs: 400, timeoutMs: 2000, openSeconds: 4 };
const FRESH_LANE: Lane = { index: 3, leastHedgeMs: 400, timeoutMs: 1000, openSeconds: 1 };
const BLOCK_LANE: Lane = { index: 4, leastHedgeMs: 250, timeoutMs: 1000, openSeconds: 1 };

export function laneOf(request: Request): Lane {
  if (request.level === "strong") return STRONG_LANE;
  if (request.blockMs) return BLOCK_LANE;
  if (request.once !== undefined) return WRITE_LANE;
  return request.freshMs === undefined ? READ_LANE : FRESH_LANE;
}

const WITH_SEVERAL_KEYS: ReadonlySet<unknown> = new Set(["MGET", "DEL", "EXISTS"]);

/** Has a bit for each region in which the request does not wait for its token. */
export function homesOf(request: Request): number {
  if (request.token === undefined || (request.level === "eventual" && request.once === undefined)) return EVERYWHERE;
  return atHomeIn(request.token);
}

/**
 * Is 0 for most requests, and 1 or 2 for those so large that a node makes them take turns.
 * A word costs it about as much as 128 bytes.
 */
export function sizeClassOf(request: Request): number {
  let weight = 0;
  for (const word of request.words) weight += 128 + word.length;
  return Number(weight >= 16 << 10) + Number(weight >= 256 << 10);
}

export function namesSeveralKeys(request: Request): boolean {
  return request.words.length > 2 && WITH_SEVERAL_KEYS.has(request.words[0]);
}

/** Whether a request is a weaker write that only removes. A node whose disk is full sheds other writes, and takes these. */
export function removes({ once, level, words }: Request): boolean {
  if (once === undefined || level === "strong") return false;
  return /^(?:DEL|UNLINK|HDEL|SREM|ZREM|ZREMRANGEBYSCORE|XDEL|XTRIM)$/i.test(String(words[0]));
}

export function wordsToSend(request: Request, timeoutMs: number, blockMs: number): Bytes[] {
  if (request.level === undefined) return request.words;
  const prefix: Bytes[] = [request.level, request.token ?? "-", "TIMEOUT", String(Math.max(Math.floor(timeoutMs), 1))];
  if (request.once !== undefined) prefix.push("ONCE", request.once);
  if (request.freshMs !== undefined) prefix.push("FRESH", String(Math.floor(request.freshMs)));
  if (request.partial) prefix.push("PARTIAL");
  const words = prefix.concat(request.words);
  if (blockMs > 0) words.push("BLOCK", String(Math.ceil(blockMs)));
  return words;
}
