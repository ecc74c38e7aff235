import { TidemarkError } from "./errors.js";
import type { Bytes, WireReply } from "./request.js";

/** One message of a stream. */
export interface Entry<Value extends Bytes = string> {
  id: string;
  fields: Record<string, Value>;
}

/** A member of a sorted set. */
export interface Scored<Value extends Bytes = string> {
  member: Value;
  score: number;
}

export function asList(reply: WireReply | undefined): WireReply[] {
  return Array.isArray(reply) ? reply : [];
}

export function asText(reply: WireReply | undefined): string {
  if (typeof reply === "string") return reply;
  if (Buffer.isBuffer(reply)) return reply.toString();
  throw new TidemarkError("ERR", "the node's reply is malformed");
}

/** Reads both of Redis's ways to say yes: OK, and 1. */
export function asBoolean(reply: WireReply | undefined): boolean {
  return reply !== null && asText(reply) !== "0";
}

/** Gives a count in the type of the caller's argument, and never rounds it. */
export function asCount(reply: WireReply | undefined, like: number | bigint): number | bigint {
  const digits = asText(reply);
  if (typeof like === "bigint") return BigInt(digits);
  const count = Number(digits);
  if (Number.isSafeInteger(count)) return count;
  throw new RangeError(`the call took effect, but its result ${digits} does not fit in a number; pass a bigint`);
}

/** Reads names and values. The result has no prototype, so that any name is only data. */
export function asPairs(reply: WireReply | undefined): Record<string, WireReply> {
  const list = asList(reply);
  const pairs = Object.create(null) as Record<string, WireReply>;
  for (let index = 0; index < list.length; index += 2) pairs[asText(list[index])] = list[index + 1] ?? null;
  return pairs;
}

export function asEntries<Value extends Bytes>(reply: WireReply | undefined): Entry<Value>[] {
  return asList(reply)
    .map(asList)
    .map(([id, fields]) => ({ id: asText(id), fields: asPairs(fields) as Record<string, Value> }));
}

export function asScore(reply: WireReply | undefined): number {
  return Number(asText(reply).replace("inf", "Infinity"));
}

export function scoreText(score: number | string): string {
  return String(score).replace("Infinity", "inf");
}

export function asScored<Value extends Bytes>(reply: WireReply): Scored<Value>[] {
  const list = asList(reply);
  const members: Scored<Value>[] = [];
  for (let index = 0; index < list.length; index += 2) {
    members.push({ member: list[index] as Value, score: asScore(list[index + 1]) });
  }
  return members;
}
