import { TidemarkError } from "./errors.js";
import { Reads } from "./reads.js";
import type { Bytes, Level } from "./request.js";
import type { Sender } from "./sender.js";

/** One guarantee that a ranked read would accept. */
export interface Choice {
  level: Level;
  /** Bounds the staleness of a causal or eventual read, as `session.fresh` does. */
  freshMs?: number;
  /** By when it must be answered, counted from the start of the whole read. The default is the client's timeout. */
  withinMs?: number;
}

export interface Ranked<Result> {
  value: Result;
  /** The index of the choice that was met. */
  rank: number;
}

/** No choice has over three quarters of the next one's time, so that the next still has a chance. */
function timesOf(choices: readonly Choice[], totalMs: number): number[] {
  const times: number[] = [];
  let mostMs = totalMs;
  for (const { level, freshMs, withinMs = Infinity } of choices.toReversed()) {
    const weak = level === "causal" || level === "eventual";
    const valid = (weak || (level === "strong" && freshMs === undefined)) && withinMs > 0 && (freshMs ?? 0) >= 0;
    if (!valid) throw new TidemarkError("ERR", "a choice needs a level and some time, and if strong, no freshness");
    const timeMs = Math.min(withinMs, mostMs);
    times.unshift(timeMs);
    mostMs = 0.75 * timeMs;
  }
  return times;
}

export async function ranked<Value extends Bytes, Result>(
  sender: Sender,
  choices: readonly Choice[],
  read: (at: Reads<Value>) => Promise<Result>,
): Promise<Ranked<Result>> {
  const began = performance.now();
  const times = timesOf(choices, sender.deadline() - began);
  let failure = new TidemarkError("ERR", "a ranked read needs at least one choice");
  for (const [rank, { level, freshMs }] of choices.entries()) {
    const timeMs = times[rank]!;
    const limited = sender.with({
      readOnly: true,
      deadline: began + timeMs,
      choiceMs: rank < choices.length - 1 ? timeMs : undefined,
      freshMs: level === "strong" ? undefined : (freshMs ?? sender.settings.freshMs),
    });
    try {
      return { value: await read(new Reads(limited, level)), rank };
    } catch (error) {
      if (!(error instanceof TidemarkError && error.passing) || error.code === "UNKNOWN") throw error;
      failure = error;
    }
  }
  throw failure;
}
