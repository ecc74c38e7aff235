import { parseError, TidemarkError } from "./errors.js";
import type { Bytes, Level } from "./request.js";
import type { Sender } from "./sender.js";

/** The words of one command in a transaction, such as `["INCR", "visits:ann"]`. */
export type Step = readonly Bytes[];

/** The reply to a script or a raw command. An integer is a number, or a bigint if no number can hold it. */
export type Reply = Bytes | number | bigint | null | Reply[];

/** A command that fails as it runs has an error for its reply, and the others take effect all the same. */
export type StepReply = Reply | TidemarkError;

/** Some keys as they were at one moment. It is good in any session and region. */
export interface Watch {
  keys: readonly Bytes[];
  states: readonly string[];
}

/** A transaction is routed by the first key that a step names. */
function firstKey(step: Step): Bytes | undefined {
  if (!runsScript(step)) return step[1];
  return String(step[2]) === "0" ? undefined : step[3];
}

function runsScript(step: Step): boolean {
  return /^EVAL/i.test(String(step[0]));
}

/** Stands for a first result that cannot be this transaction's, such as the nil of one that was aborted. */
function idTakenError(): TidemarkError {
  const detail = "another write or an aborted transaction has used this ONCE id, so nothing ran";
  return new TidemarkError("ERR", `${detail}; use a new id`);
}

/** Asks for buffers, since only among those is an integer's text told from a value's. */
async function writeTyped(sender: Sender, level: Level, words: Bytes[], key?: Bytes): Promise<unknown> {
  function typed(reply: unknown): unknown {
    if (Array.isArray(reply)) return reply.map(typed);
    if (reply instanceof Error) return parseError(reply.message);
    if (typeof reply === "string") return Number.isSafeInteger(Number(reply)) ? Number(reply) : BigInt(reply);
    return Buffer.isBuffer(reply) && !sender.settings.binary ? reply.toString() : reply;
  }
  return typed(await sender.with({ binary: true }).write(level, words, key));
}

/** A script goes as a step. Its error then comes inside a reply, and so cannot be taken for a node's. */
export async function writeRaw(sender: Sender, level: Level, words: Bytes[]): Promise<Reply> {
  if (level !== "strong" || !runsScript(words)) return (await writeTyped(sender, level, words)) as Reply;
  const [reply = null] = await atomic(sender, [words]);
  if (reply instanceof TidemarkError) throw new TidemarkError("SCRIPT", reply.message.trim());
  return reply;
}

export async function atomic(sender: Sender, steps: readonly Step[]): Promise<StepReply[]> {
  const replies = await transact(sender, steps);
  if (replies === null) throw idTakenError();
  return replies;
}

/** Gives null if a watched key has changed. */
export async function transact(sender: Sender, steps: readonly Step[], watch?: Watch): Promise<StepReply[] | null> {
  if (watch?.keys.length === 0) throw new TidemarkError("ERR", "the watch must come from watch()");
  const watched = watch?.keys.flatMap((key, index) => ["WATCHED", key, watch.states[index] ?? ""]) ?? [];
  const words = ["ATOMIC", ...watched, ...steps.flatMap((step) => [String(step.length), ...step])];
  const key = steps.map(firstKey).find((named) => named !== undefined);
  const replies = await writeTyped(sender, "strong", words, key);
  if (replies !== null && !(Array.isArray(replies) && replies.length === steps.length)) throw idTakenError();
  return replies as StepReply[] | null;
}
