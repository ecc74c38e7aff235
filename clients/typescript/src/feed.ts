import { setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { TidemarkError } from "./errors.js";
import { jittered } from "./measures.js";
import { asBoolean, asList, asText } from "./replies.js";
import type { Bytes, Level } from "./request.js";
import type { Sender } from "./sender.js";

/** Bounds how long an iterator waits on a machine that has frozen. */
export const FOLLOW_BLOCK_MS = 5000;
const RETRY_MS = 200;
/** Lets changes gather once a shard has given all that it has. A busy key is then read less often. */
const GATHER_MS = 5;
/** Stands in a position for a shard whose next page must say that it has restarted. */
const FOREIGN_CURSOR = "-";

export interface ChangesOptions {
  /** From an earlier loop with the same `match`, in any language. */
  position?: string;
  match?: Bytes;
  /** Is told of each error that is outlasted. It can throw to end the loop. */
  onError?: (error: TidemarkError) => void;
}

/** Some keys of one shard that have changed, or that a listing has found. There may be none. */
export interface Changes<Value extends Bytes = string> {
  /** One may be missing by now, or come twice. */
  keys: Value[];
  shard: number;
  /**
   * The shard's changes can no longer be told, and these keys begin a new listing of it. Keys that were deleted
   * meanwhile will not be given. So first forget, or read again, every key for which `client.shardOf` gives this shard.
   */
  restarted: boolean;
  /** The shard's listing goes on after these keys. */
  listing: boolean;
  /** Where to go on from, in all shards. Save it once the keys have been dealt with. It lasts for a day. */
  position: string;
}

/** Repeats a read for as long as its errors may pass. */
export async function outlast<Result>(
  read: () => Promise<Result>,
  onError: ChangesOptions["onError"],
): Promise<Result> {
  for (;;) {
    try {
      return await read();
    } catch (error) {
      if (!(error instanceof TidemarkError && error.passing)) throw error;
      onError?.(error);
      await sleep(jittered(RETRY_MS));
    }
  }
}

function cursorsOf(position: string | undefined, shards: number): string[] {
  if (!position) return Array<string>(shards).fill("0");
  const cursors = position.split(",");
  return cursors.length === shards ? cursors : Array<string>(shards).fill(FOREIGN_CURSOR);
}

/** Waits for a page that moves a shard's cursor. */
async function nextPage(sender: Sender, level: Level, shard: number, from: string, options: ChangesOptions) {
  const foreign = from === FOREIGN_CURSOR;
  const words = ["CHANGES", String(shard), foreign ? "0" : from, "MATCH", options.match ?? "*", "COUNT", "1000"];
  // A listing's page hardly waits, so that the loop learns of its end though it has no keys.
  const blockMs = foreign || from === "0" || from.startsWith("l") ? 1 : FOLLOW_BLOCK_MS;
  for (;;) {
    if (from.startsWith("f")) await sleep(GATHER_MS);
    const reply = await outlast(() => sender.read(level, words, blockMs, shard), options.onError);
    const [next, restarted, keys] = asList(reply);
    const page = { shard, cursor: asText(next), restarted: foreign || asBoolean(restarted), keys: asList(keys) };
    if (page.cursor !== from || page.restarted || page.keys.length > 0) return page;
  }
}

/** Reads each shard one page ahead of the loop, and yields the pages in the order in which they came. */
export async function* changes<Value extends Bytes>(
  sender: Sender,
  level: Level,
  options: ChangesOptions,
): AsyncGenerator<Changes<Value>, void> {
  const cursors = cursorsOf(options.position, sender.region.routes.holders.length);
  const ending = new AbortController();
  const signal = sender.settings.signal ? AbortSignal.any([sender.settings.signal, ending.signal]) : ending.signal;
  setMaxListeners(2 * cursors.length, signal);
  const reader = sender.with({ signal });
  const settled: ReturnType<typeof nextPage>[] = [];
  let wake = () => {};

  function ask(cursor: string, shard: number): void {
    const page = nextPage(reader, level, shard, cursor, options);
    const arrive = () => {
      settled.push(page);
      wake();
    };
    page.then(arrive, arrive);
  }

  try {
    cursors.forEach(ask);
    for (;;) {
      if (settled.length === 0) await new Promise<void>((resolve) => (wake = resolve));
      const { shard, cursor, restarted, keys } = await settled.shift()!;
      cursors[shard] = cursor;
      ask(cursor, shard);
      yield { keys: keys as Value[], shard, restarted, listing: cursor.startsWith("l"), position: cursors.join(",") };
    }
  } finally {
    ending.abort();
  }
}
