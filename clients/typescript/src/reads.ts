import { TidemarkError } from "./errors.js";
import { changes, FOLLOW_BLOCK_MS, outlast, type Changes, type ChangesOptions } from "./feed.js";
import { asBoolean, asEntries, asList, asPairs, asScore, asScored, asText, scoreText } from "./replies.js";
import type { Entry, Scored } from "./replies.js";
import { owned, type Bytes, type Level, type WireReply } from "./request.js";
import type { Sender } from "./sender.js";

/** Picks entries of a stream. */
export interface Range {
  /** The lowest id, whichever way the stream is read. A "(" before an id leaves that entry out. */
  first?: string;
  last?: string;
  count?: number;
}

/** Picks members of a sorted set. */
export interface ScoreRange {
  /** The lowest score, whichever way the set is read. A "(" before a score leaves it out. */
  min?: number | string;
  max?: number | string;
  reverse?: boolean;
  offset?: number;
  count?: number;
}

export interface FollowOptions {
  count?: number;
  /** How long to wait for an entry, up to a minute, on a connection of its own. The timeout counts on top. */
  blockMs?: number;
}

export interface Batch<Value extends Bytes = string> {
  entries: Entry<Value>[];
  /** Good for this stream in every region and session. Save it once the entries have been dealt with. */
  cursor: string;
}

export interface ScanOptions {
  match?: Bytes;
  type?: string;
}

/** The reads of a session at one level. Those that are named after a Redis command do what it does. */
export class Reads<Value extends Bytes = string> {
  constructor(
    protected readonly sender: Sender,
    readonly level: Level,
  ) {}

  private read(...words: Bytes[]): Promise<WireReply> {
    return this.sender.read(this.level, words);
  }

  /** A count reads as its decimal digits. */
  get(key: Bytes): Promise<Value | null> {
    return this.read("GET", key) as Promise<Value | null>;
  }

  /** Reads up to 1,000 values, which at the causal level are a snapshot. */
  mGet(...keys: Bytes[]): Promise<(Value | null)[]> {
    return this.read("MGET", ...keys) as Promise<(Value | null)[]>;
  }

  async strLen(key: Bytes): Promise<number> {
    return Number(await this.read("STRLEN", key));
  }

  async exists(key: Bytes): Promise<boolean> {
    return asBoolean(await this.read("EXISTS", key));
  }

  /** How many of the keys exist. */
  async countKeys(...keys: Bytes[]): Promise<number> {
    return Number(await this.read("EXISTS", ...keys));
  }

  /** Gives "string", "hash", "stream", "set", "zset" or "none". */
  async type(key: Bytes): Promise<string> {
    return asText(await this.read("TYPE", key));
  }

  /** The milliseconds that a key has left: Infinity if it has no deadline, and null if it is missing. */
  async ttlMs(key: Bytes): Promise<number | null> {
    const left = Number(await this.read("PTTL", key));
    if (left === -2) return null;
    return left === -1 ? Infinity : left;
  }

  /** Lists the region's keys, some perhaps twice. It reads the disk, so it is for tools. It cannot be strong. */
  scan({ match, type }: ScanOptions = {}): AsyncGenerator<Value, void> {
    const options: Bytes[] = ["COUNT", "1000"];
    if (match !== undefined) options.push("MATCH", owned(match));
    if (type !== undefined) options.push("TYPE", type);
    return this.scanWith(options);
  }

  private async *scanWith(options: Bytes[]): AsyncGenerator<Value, void> {
    let cursor = "0";
    do {
      const [next, keys] = asList(await this.sender.read(this.level, ["SCAN", cursor, ...options], 0, null));
      cursor = asText(next);
      yield* keys as Value[];
    } while (cursor !== "0");
  }

  hGet(key: Bytes, field: Bytes): Promise<Value | null> {
    return this.read("HGET", key, field) as Promise<Value | null>;
  }

  hMGet(key: Bytes, ...fields: Bytes[]): Promise<(Value | null)[]> {
    return this.sender.read(this.level, ["HMGET", key, ...fields]) as Promise<(Value | null)[]>;
  }

  async hGetAll(key: Bytes): Promise<Record<string, Value>> {
    return asPairs(await this.read("HGETALL", key)) as Record<string, Value>;
  }

  async hKeys(key: Bytes): Promise<string[]> {
    return asList(await this.read("HKEYS", key)).map(asText);
  }

  hVals(key: Bytes): Promise<Value[]> {
    return this.read("HVALS", key) as Promise<Value[]>;
  }

  async hExists(key: Bytes, field: Bytes): Promise<boolean> {
    return asBoolean(await this.read("HEXISTS", key, field));
  }

  async hLen(key: Bytes): Promise<number> {
    return Number(await this.read("HLEN", key));
  }

  /** Reads entries of a stream, oldest first. */
  async xRange(key: Bytes, { first = "-", last = "+", count }: Range = {}): Promise<Entry<Value>[]> {
    return asEntries(await this.read("XRANGE", key, first, last, ...countWords(count)));
  }

  /** Reads entries of a stream, newest first. */
  async xRevRange(key: Bytes, { first = "-", last = "+", count }: Range = {}): Promise<Entry<Value>[]> {
    return asEntries(await this.read("XREVRANGE", key, last, first, ...countWords(count)));
  }

  async xLen(key: Bytes): Promise<number> {
    return Number(await this.read("XLEN", key));
  }

  /** Reads the entries of a stream that a cursor has not had, late ones too. It cannot be strong. */
  async xFollow(key: Bytes, cursor = "0", { count, blockMs = 0 }: FollowOptions = {}): Promise<Batch<Value>> {
    if (!(blockMs >= 0 && blockMs <= 60_000)) throw new TidemarkError("ERR", "blockMs must be from 0 to 60,000");
    const words = ["XFOLLOW", key, cursor || "0", ...countWords(count)];
    const [next, entries] = asList(await this.sender.read(this.level, words, blockMs));
    return { entries: asEntries(entries), cursor: asText(next) };
  }

  /**
   * Yields each entry of a stream once, from a cursor on, and waits for more. No batch is empty. It outlasts errors
   * that may pass, and tells `onError` of them. To end it while it waits, abort the signal given to `session.with`.
   * It throws LOSTPLACE rather than start again by itself, which would yield entries a second time.
   */
  follow(
    key: Bytes,
    cursor = "0",
    { onError }: Pick<ChangesOptions, "onError"> = {},
  ): AsyncGenerator<Batch<Value>, void> {
    return this.followFrom(owned(key), cursor, onError);
  }

  private async *followFrom(
    key: Bytes,
    cursor: string,
    onError: ChangesOptions["onError"],
  ): AsyncGenerator<Batch<Value>, void> {
    for (;;) {
      const batch = await outlast(() => this.xFollow(key, cursor, { count: 1000, blockMs: FOLLOW_BLOCK_MS }), onError);
      cursor = batch.cursor;
      if (batch.entries.length > 0) yield batch;
    }
  }

  /**
   * Lists the keys that the change feed covers, and then yields those that change, from all shards. A causal read in
   * this session finds each change or a later one. Errors and ending are as for `follow`. It cannot be strong.
   */
  changes(options: ChangesOptions = {}): AsyncGenerator<Changes<Value>, void> {
    return changes(this.sender, this.level, { ...options, match: owned(options.match) });
  }

  async sIsMember(key: Bytes, member: Bytes): Promise<boolean> {
    return asBoolean(await this.read("SISMEMBER", key, member));
  }

  sMembers(key: Bytes): Promise<Value[]> {
    return this.read("SMEMBERS", key) as Promise<Value[]>;
  }

  async sCard(key: Bytes): Promise<number> {
    return Number(await this.read("SCARD", key));
  }

  async zScore(key: Bytes, member: Bytes): Promise<number | null> {
    const reply = await this.read("ZSCORE", key, member);
    return reply === null ? null : asScore(reply);
  }

  async zCard(key: Bytes): Promise<number> {
    return Number(await this.read("ZCARD", key));
  }

  /** Counts the members in a range of scores. A "(" before a score leaves it out. */
  async zCount(key: Bytes, min: number | string, max: number | string): Promise<number> {
    return Number(await this.read("ZCOUNT", key, scoreText(min), scoreText(max)));
  }

  /** Reads the members from one rank to another, both included. The lowest score has rank 0, and the highest -1. */
  async zRange(key: Bytes, first: number, last: number): Promise<Scored<Value>[]> {
    return asScored(await this.read("ZRANGE", key, String(first), String(last), "WITHSCORES"));
  }

  /** As `zRange`, but the highest score has rank 0. */
  async zRevRange(key: Bytes, first: number, last: number): Promise<Scored<Value>[]> {
    return asScored(await this.read("ZREVRANGE", key, String(first), String(last), "WITHSCORES"));
  }

  async zRangeByScore(key: Bytes, range: ScoreRange = {}): Promise<Scored<Value>[]> {
    const { min = -Infinity, max = Infinity, reverse = false, offset = 0, count = -1 } = range;
    const bounds = reverse ? [scoreText(max), scoreText(min), "REV"] : [scoreText(min), scoreText(max)];
    const limit = ["LIMIT", String(offset), String(count)];
    return asScored(await this.read("ZRANGE", key, ...bounds, "BYSCORE", "WITHSCORES", ...limit));
  }
}

function countWords(count: number | undefined): string[] {
  return count === undefined ? [] : ["COUNT", String(count)];
}
