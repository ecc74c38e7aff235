import { Reads } from "./reads.js";
import { asBoolean, asCount, asList, asScore, asScored, asText, scoreText, type Scored } from "./replies.js";
import { owned, type Bytes, type WireReply } from "./request.js";
import { atomic, transact, writeRaw, type Reply, type Step, type StepReply, type Watch } from "./transactions.js";

/** The fields of a hash, or of an entry of a stream. */
export type Fields = Readonly<Record<string, Bytes>>;

/** A count comes back as a bigint if the call was given one. Counts have 64 bits, and a number holds only 53. */
type Count<Given> = Given extends bigint ? bigint : number;

/** Rounds up, so that no positive lifetime deletes its key at once. */
function whole(milliseconds: number): string {
  return String(Math.ceil(milliseconds));
}

/** The reads and writes of a session at one level. */
export class Commands<Value extends Bytes = string> extends Reads<Value> {
  /** Sends any write whose second word is a key, or a script as `eval` does. It gets a ONCE id, as every write does. */
  write(...words: Bytes[]): Promise<Reply> {
    return writeRaw(this.sender, this.level, words);
  }

  protected send(...words: Bytes[]): Promise<WireReply> {
    return this.sender.write(this.level, words);
  }

  /** Takes an array, since the widest commands have more words than a call may have arguments. */
  private async writeAndCount(words: Bytes[]): Promise<number> {
    return Number(await this.sender.write(this.level, words));
  }

  /** Writes a value, replacing whatever the key held. */
  async set(key: Bytes, value: Bytes): Promise<void> {
    await this.send("SET", key, value);
  }

  /** Writes a value that expires. */
  async setFor(key: Bytes, value: Bytes, lifetimeMs: number): Promise<void> {
    await this.send("SET", key, value, "PX", whole(lifetimeMs));
  }

  /** Writes a value that expires at a time, by the cluster's clocks. */
  async setUntil(key: Bytes, value: Bytes, deadline: Date): Promise<void> {
    await this.send("SET", key, value, "PXAT", String(deadline.getTime()));
  }

  /** Writes a value, and leaves the key's deadline as it is. */
  async setKeepTtl(key: Bytes, value: Bytes): Promise<void> {
    await this.send("SET", key, value, "KEEPTTL");
  }

  /** Tells whether the key existed. */
  async delete(key: Bytes): Promise<boolean> {
    return asBoolean(await this.send("DEL", key));
  }

  /** Removes keys, each by itself, and tells how many existed. After UNKNOWN only some may be gone. */
  deleteKeys(...keys: Bytes[]): Promise<number> {
    return this.writeAndCount(["DEL", ...keys]);
  }

  /** Adds `change`, which may be negative, to a count and gives the result. */
  async incrBy<Given extends number | bigint>(key: Bytes, change: Given): Promise<Count<Given>> {
    return asCount(await this.send("INCRBY", key, String(change)), change) as Count<Given>;
  }

  /** Gives a key of any type a lifetime, and tells whether it exists. One that is not positive deletes it. */
  async expire(key: Bytes, lifetimeMs: number): Promise<boolean> {
    return asBoolean(await this.send("PEXPIRE", key, whole(lifetimeMs)));
  }

  async expireAt(key: Bytes, deadline: Date): Promise<boolean> {
    return asBoolean(await this.send("PEXPIREAT", key, String(deadline.getTime())));
  }

  /** Removes a key's deadline, and tells whether it had one. */
  async persist(key: Bytes): Promise<boolean> {
    return asBoolean(await this.send("PERSIST", key));
  }

  /** Reads a value, and gives it a new lifetime. */
  getAndExpire(key: Bytes, lifetimeMs: number): Promise<Value | null> {
    return this.send("GETEX", key, "PX", whole(lifetimeMs)) as Promise<Value | null>;
  }

  /** Tells how many of the fields are new. */
  hSet(key: Bytes, fields: Fields): Promise<number> {
    return this.writeAndCount(["HSET", key, ...Object.entries(fields).flat()]);
  }

  hDel(key: Bytes, ...fields: Bytes[]): Promise<number> {
    return this.writeAndCount(["HDEL", key, ...fields]);
  }

  async hIncrBy<Given extends number | bigint>(key: Bytes, field: Bytes, change: Given): Promise<Count<Given>> {
    return asCount(await this.send("HINCRBY", key, field, String(change)), change) as Count<Given>;
  }

  /** Adds an entry to a stream, and gives its id. */
  async xAdd(key: Bytes, fields: Fields): Promise<string> {
    return asText(await this.sender.write(this.level, ["XADD", key, "*", ...Object.entries(fields).flat()]));
  }

  xDel(key: Bytes, ...ids: string[]): Promise<number> {
    return this.writeAndCount(["XDEL", key, ...ids]);
  }

  /** Removes all but the newest entries that it finds, and tells how many it removed. */
  xTrimMaxLen(key: Bytes, length: number): Promise<number> {
    return this.writeAndCount(["XTRIM", key, "MAXLEN", String(length)]);
  }

  /** Removes the entries that it finds before an id, and tells how many it removed. */
  xTrimMinId(key: Bytes, id: string): Promise<number> {
    return this.writeAndCount(["XTRIM", key, "MINID", id]);
  }

  sAdd(key: Bytes, ...members: Bytes[]): Promise<number> {
    return this.writeAndCount(["SADD", key, ...members]);
  }

  sRem(key: Bytes, ...members: Bytes[]): Promise<number> {
    return this.writeAndCount(["SREM", key, ...members]);
  }

  zAdd(key: Bytes, ...members: Scored<Bytes>[]): Promise<number> {
    return this.writeAndCount(["ZADD", key, ...members.flatMap(({ member, score }) => [scoreText(score), member])]);
  }

  async zIncrBy(key: Bytes, member: Bytes, change: number): Promise<number> {
    return asScore(await this.send("ZINCRBY", key, scoreText(change), member));
  }

  zRem(key: Bytes, ...members: Bytes[]): Promise<number> {
    return this.writeAndCount(["ZREM", key, ...members]);
  }

  /** The bounds are as in a `ScoreRange`. */
  zRemRangeByScore(key: Bytes, min: number | string, max: number | string): Promise<number> {
    return this.writeAndCount(["ZREMRANGEBYSCORE", key, scoreText(min), scoreText(max)]);
  }
}

/** Adds the conditional writes, which are strong only. Those that give a boolean tell whether they wrote. */
export class StrongCommands<Value extends Bytes = string> extends Commands<Value> {
  /** Runs commands on keys of one slot as a transaction. It is retried as any write is, and takes effect once. */
  atomic(...steps: Step[]): Promise<StepReply[]> {
    return atomic(this.sender, steps);
  }

  /** Writes values of one slot, all at once. */
  async mSet(values: Fields): Promise<void> {
    await this.sender.write(this.level, ["MSET", ...Object.entries(values).flat()]);
  }

  /** Is `mSet`, but writes nothing if any of the keys exists. */
  async mSetIfAbsent(values: Fields): Promise<boolean> {
    return asBoolean(await this.sender.write(this.level, ["MSETNX", ...Object.entries(values).flat()]));
  }

  /** Begins to watch keys of one slot. Read them afterwards, in this session, at the causal or strong level. */
  async watch(key: Bytes, ...others: Bytes[]): Promise<Watch> {
    const keys = [key, ...others].map((each) => owned(each));
    const reply = await this.sender.read(this.level, ["GETWATCH", ...keys]);
    return { keys, states: (others.length > 0 ? asList(reply) : [reply]).map(asText) };
  }

  /**
   * Is `atomic`, but does nothing and gives null if any key has changed since its `watch`. Begin again from that then,
   * and under a new id if you use `once`. After UNKNOWN, repeat this call with the same watch.
   */
  atomicIfUnchanged(watch: Watch, ...steps: Step[]): Promise<StepReply[] | null> {
    return transact(this.sender, steps, watch);
  }

  /**
   * Runs a Lua script on some keys as one operation. It is retried as any write is, and runs once.
   * If the script fails the error's code is SCRIPT, and its earlier writes stay.
   */
  eval(script: Bytes, keys: readonly Bytes[], ...args: Bytes[]): Promise<Reply> {
    return writeRaw(this.sender, this.level, ["EVAL", script, String(keys.length), ...keys, ...args]);
  }

  async setIfAbsent(key: Bytes, value: Bytes): Promise<boolean> {
    return asBoolean(await this.send("SET", key, value, "NX"));
  }

  /** Takes a lock. Count the lifetime from before the call. */
  async setIfAbsentFor(key: Bytes, value: Bytes, lifetimeMs: number): Promise<boolean> {
    return asBoolean(await this.send("SET", key, value, "NX", "PX", whole(lifetimeMs)));
  }

  async setIfPresent(key: Bytes, value: Bytes): Promise<boolean> {
    return asBoolean(await this.send("SET", key, value, "XX"));
  }

  async compareAndSet(key: Bytes, old: Bytes, value: Bytes): Promise<boolean> {
    return asBoolean(await this.send("SET", key, value, "IFEQ", old));
  }

  /** Extends a lock. */
  async compareAndSetFor(key: Bytes, old: Bytes, value: Bytes, lifetimeMs: number): Promise<boolean> {
    return asBoolean(await this.send("SET", key, value, "IFEQ", old, "PX", whole(lifetimeMs)));
  }

  async compareAndDelete(key: Bytes, old: Bytes): Promise<boolean> {
    return asBoolean(await this.send("DELIFEQ", key, old));
  }

  /** Gives the value that it replaced. */
  getAndSet(key: Bytes, value: Bytes): Promise<Value | null> {
    return this.send("SET", key, value, "GET") as Promise<Value | null>;
  }

  /** Only one caller gets the value. */
  getAndDelete(key: Bytes): Promise<Value | null> {
    return this.send("GETDEL", key) as Promise<Value | null>;
  }

  async hSetIfAbsent(key: Bytes, field: Bytes, value: Bytes): Promise<boolean> {
    return asBoolean(await this.send("HSETNX", key, field, value));
  }

  /** Adds `change` to a count unless the result would be below `lower` or above `upper`. Test `changed` for that. */
  async incrWithin<Given extends number | bigint>(
    key: Bytes,
    change: Given,
    lower: number | bigint = -Infinity,
    upper: number | bigint = Infinity,
  ): Promise<{ count: Count<Given>; changed: boolean }> {
    const words = ["INCREX", key, "BYINT", String(change)];
    if (lower !== -Infinity) words.push("LBOUND", String(lower));
    if (upper !== Infinity) words.push("UBOUND", String(upper));
    const [count, made] = asList(await this.send(...words));
    return { count: asCount(count, change) as Count<Given>, changed: asBoolean(made) };
  }

  /**
   * Takes `n` from a count, which gets it back unless `confirm` comes in time. Gives what is still for sale, and how
   * many the id has: none if there were too few. An id that is reserved or confirmed takes no more.
   */
  async reserve<Given extends number | bigint>(
    key: Bytes,
    id: Bytes,
    n: Given,
    withinMs: number,
  ): Promise<{ left: Count<Given>; reserved: Count<Given> }> {
    const [left, reserved] = asList(await this.send("RESERVE", key, id, String(n), "PX", whole(withinMs)));
    return { left: asCount(left, n) as Count<Given>, reserved: asCount(reserved, n) as Count<Given> };
  }

  /** Keeps what an id has reserved. False if that is nothing, as after its time. It is safe to repeat for a day. */
  async confirm(key: Bytes, id: Bytes): Promise<boolean> {
    return asBoolean(await this.send("CONFIRM", key, id));
  }

  /** Gives back what an id has reserved and not confirmed, and tells whether there was any. */
  async release(key: Bytes, id: Bytes): Promise<boolean> {
    return asBoolean(await this.send("RELEASE", key, id));
  }

  /** Tells how much of a count has been reserved, and neither confirmed nor released. */
  async reserved(key: Bytes): Promise<number> {
    return Number(asCount(await this.sender.read(this.level, ["RESERVED", key]), 0));
  }

  /** Removes and returns up to `count` members, lowest score first. No two calls get the same one. */
  async zPopMin(key: Bytes, count = 1): Promise<Scored<Value>[]> {
    return asScored(await this.send("ZPOPMIN", key, String(count)));
  }

  /** As `zPopMin`, from the other end. */
  async zPopMax(key: Bytes, count = 1): Promise<Scored<Value>[]> {
    return asScored(await this.send("ZPOPMAX", key, String(count)));
  }
}
