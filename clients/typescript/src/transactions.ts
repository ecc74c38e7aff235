import { parseError, TidemarkError } from "./errors.js";
import type { Bytes, Reply } from "./request.js";
import type { Sender } from "./sender.js";

/** The words of one command in a transaction, such as `["INCR", "visits:ann"]`. */
export type Step = readonly Bytes[];

/** A command that fails as it runs has an error for its reply, and the others take effect all the same. */
export type StepReply = Reply | TidemarkError;

/** Some keys as they were at one moment. It is good in any session and region. */
export interface Watch {
  keys: readonly Bytes[];
  states: readonly string[];
}

/** A transaction is routed by the first key that a step names. */
function firstKey(step: Step): Bytes | undefined {
  if (!/^EVAL/i.test(String(step[0]))) return step[1];
  return String(step[2]) === "0" ? undefined : step[3];
}

/** As a step, the script's error comes inside a reply, and so cannot be taken for a node's. */
export async function evaluate(sender: Sender, script: Bytes, keys: readonly Bytes[], args: Bytes[]): Promise<Reply> {
  const [reply = null] = (await transact(sender, [["EVAL", script, String(keys.length), ...keys, ...args]])) ?? [];
  if (reply instanceof TidemarkError) throw new TidemarkError("SCRIPT", reply.message.trim());
  return reply;
}

/** Gives null if a watched key has changed. */
export async function transact(sender: Sender, steps: readonly Step[], watch?: Watch): Promise<StepReply[] | null> {
  if (watch?.keys.length === 0) throw new TidemarkError("ERR", "the watch must come from watch()");
  const watched = watch?.keys.flatMap((key, index) => ["WATCHED", key, watch.states[index] ?? ""]) ?? [];
  const words = ["ATOMIC", ...watched, ...steps.flatMap((step) => [String(step.length), ...step])];
  const key = steps.map(firstKey).find((named) => named !== undefined);
  const replies = (await sender.write("strong", words, key)) as (Reply | Error)[] | null;
  return replies?.map((reply) => (reply instanceof Error ? parseError(reply.message) : reply)) ?? null;
}
