import { newOnceId } from "./doubts.js";
import { HeadersSentError, overtakenByHeaders, saysOtherUserSent, TidemarkError, type ErrorCode } from "./errors.js";
import type { Region } from "./region.js";
import { asList, asText } from "./replies.js";
import { owned, type Bytes, type Level, type WireReply, type Request } from "./request.js";
import { joinTokens, MAX_HELD, MAX_MERGED, type Past, type Tidier } from "./tokens.js";

/** The most that a call which has succeeded spends on merging its session's tokens. */
const SHORTEN_MS = 1000;
/** Bounds the work that a request full of junk can cause. */
const MAX_BAD_TOKENS = 16;

/** What the views of a session may differ in. */
export interface Settings extends Pick<Request, "once" | "freshMs" | "binary" | "deadline" | "choiceMs" | "signal"> {
  timeoutMs?: number;
  readOnly?: boolean;
  /** Set under `session.partial`. It is told of each call that leaves something out. */
  onLeftOut?: () => void;
}

/** Sends a session's requests with its tokens, and keeps those that come back. */
export class Sender {
  constructor(
    readonly region: Region,
    readonly past: Past,
    readonly settings: Settings,
  ) {}

  with(changes: Settings): Sender {
    return new Sender(this.region, this.past, { ...this.settings, ...changes });
  }

  /** When a call that begins now must end. */
  deadline(): number {
    const { deadline = Infinity, timeoutMs = Infinity } = this.settings;
    return Math.min(deadline, performance.now() + Math.min(timeoutMs, this.region.timeoutMs));
  }

  /** `shard` is for a command whose second word is no key. It is null if any node will do. */
  read(level: Level, words: Bytes[], blockMs?: number, shard?: number | null): Promise<WireReply> {
    return this.send(level, words, undefined, blockMs, shard);
  }

  /** `key` is for a command whose second word is not its key. */
  async write(level: Level, words: Bytes[], key?: Bytes): Promise<WireReply> {
    const { once, readOnly } = this.settings;
    if (readOnly) throw new TidemarkError("ERR", "a ranked read cannot write");
    try {
      const shard = key === undefined ? undefined : this.region.routes.shardOf(key);
      return await this.send(level, words, once ?? newOnceId(), 0, shard);
    } catch (error) {
      throw once === undefined || !(error instanceof TidemarkError) ? error : this.keepDoubt(once, error);
    }
  }

  /** A refusal speaks only for its own call, so it cannot lift the doubt that led to a repeat. */
  private keepDoubt(once: string, error: TidemarkError): TidemarkError {
    if (error.code === "UNKNOWN") {
      this.region.doubts.add(once);
      return error;
    }
    const answered = error.code === "WRONGTYPE" || (error.code === "ERR" && !(error instanceof HeadersSentError));
    if (saysOtherUserSent(error)) this.region.doubts.add(once);
    else if (answered || !this.region.doubts.include(once)) return error;
    const detail = `the write is still in doubt, and its repeat failed: ${error.message}`;
    return new TidemarkError("UNKNOWN", detail, { once, cause: error });
  }

  private async send(level: Level, words: Bytes[], once?: string, blockMs = 0, given?: number | null): Promise<WireReply> {
    const { past, region } = this;
    const { binary, choiceMs, onLeftOut, signal } = this.settings;
    const key = checkWords(words);
    words = words.map(owned);
    const shard = given === undefined ? region.routes.shardOf(key) : (given ?? undefined);
    const freshMs = once === undefined ? this.settings.freshMs : undefined;
    const deadline = Math.min(this.deadline() + blockMs, this.settings.deadline ?? Infinity);
    if (past.tidier?.tooLateForCookies) throw new HeadersSentError();
    let sent = past.tokens;
    let received: string[] | undefined;
    if (past.tidier) past.tidier.underWay++;
    try {
      if (past.overflowed) {
        const detail = "the session was given over 1,024 tokens between calls, or one of over 64 characters";
        throw new TidemarkError("BADTOKEN", `${detail}; start another`);
      }
      if (sent.length > MAX_MERGED) sent = await this.condense(deadline);
      const token = joinTokens(sent);
      const request: Request = { words, level, token, once, freshMs, blockMs, shard, binary, deadline, choiceMs, signal };
      request.tokenForRetry = () => past.forRetry(sent);
      request.partial = onLeftOut !== undefined;
      const reply = asList(await region.execute(request));
      received = asText(reply[1]).split(",");
      if (!past.tidier?.tooLateForCookies) return reply[0] ?? null;
    } catch (error) {
      if (error instanceof TidemarkError) {
        received = error.token?.split(",");
        past.rejected ||= error.code === "BADTOKEN";
      }
      if (received === undefined || !past.tidier?.tooLateForCookies) throw error;
    } finally {
      if (received !== undefined) {
        past.replace(sent, received);
        if (received.length > 1) onLeftOut?.();
        if (past.tokens.length > MAX_MERGED) await this.shorten(deadline);
      }
      if (past.tidier) await this.tidy(past.tidier, received?.length ?? 0, deadline);
    }
    throw overtakenByHeaders(once);
  }

  /** Ends a call. It finds out which tokens are bad, or has the last of some concurrent calls merge theirs. */
  private async tidy(tidier: Tidier, received: number, deadline: number): Promise<void> {
    tidier.underWay--;
    tidier.answered ||= received > 0;
    tidier.forked ||= received > 0 && this.past.tokens.length > received;
    if (this.past.rejected) {
      tidier.bad ??= await this.badTokens(deadline);
    } else if (tidier.forked && tidier.underWay === 0) {
      tidier.forked = false;
      await this.mergeAll(deadline);
    }
  }

  /** Leaves the session one token, or as it was if that fails. */
  async mergeAll(deadline: number): Promise<void> {
    await codeOf(this.condense(deadline, 1));
  }

  /** Has a node merge the session's tokens and sign them anew, or else returns the bad ones. */
  async renew(deadline: number): Promise<string[]> {
    const held = this.past.tokens;
    const code = await codeOf(this.merge(held, deadline).then((merged) => this.past.replace(held, merged)));
    return code === "BADTOKEN" ? this.badTokens(deadline) : [];
  }

  /** Halves the lists that a node refuses to merge, since its error names no token. */
  async badTokens(deadline: number): Promise<string[]> {
    const bad: string[] = [];
    const suspects = [this.past.tokens];
    for (let some = suspects.pop(); some && bad.length < MAX_BAD_TOKENS; some = suspects.pop()) {
      if ((await codeOf(this.merge(some, deadline))) !== "BADTOKEN") continue;
      if (some.length > 1) suspects.push(some.slice(0, some.length >> 1), some.slice(some.length >> 1));
      else bad.push(...some);
    }
    return bad;
  }

  private async merge(tokens: readonly string[], deadline: number): Promise<string[]> {
    const words = ["MERGETOKENS"];
    for (let index = 0; index < tokens.length; index += MAX_MERGED) {
      words.push(joinTokens(tokens.slice(index, index + MAX_MERGED)));
    }
    return asText(await this.region.execute({ words, deadline, signal: this.settings.signal })).split(",");
  }

  /**
   * Has a node merge the session's tokens until they fit in a request. The session keeps the result even if
   * the call then fails, or tokens would pile up through a cut.
   */
  private async condense(deadline: number, most = MAX_MERGED): Promise<readonly string[]> {
    let { tokens } = this.past;
    while (tokens.length > most) {
      const some = tokens.slice(0, MAX_HELD);
      const merged = await this.merge(some, deadline);
      this.past.replace(some, merged);
      const rest = tokens.slice(MAX_HELD);
      tokens = [...new Set([...rest, ...merged])];
      if (rest.length === 0) break; // two are left if one was set aside, however few were asked for
    }
    return tokens;
  }

  /**
   * Merges the tokens that a client cannot reduce by itself, such as those of a later form. Calls share the work.
   * If it fails, the session only stays long until its next call.
   */
  private async shorten(callDeadline: number): Promise<void> {
    const deadline = Math.min(callDeadline, performance.now() + SHORTEN_MS);
    try {
      while (this.past.tokens.length > MAX_MERGED && performance.now() < deadline) {
        this.past.shortening ??= this.shortenOnce(deadline);
        await waitUntil(deadline, this.past.shortening);
      }
    } catch (error) {
      if (!(error instanceof TidemarkError)) throw error;
    }
  }

  private async shortenOnce(deadline: number): Promise<void> {
    try {
      await this.condense(deadline);
    } finally {
      this.past.shortening = undefined;
    }
  }
}

/** Gives the code with which some work fails, if it does. */
async function codeOf(work: Promise<unknown>): Promise<ErrorCode | undefined> {
  try {
    await work;
    return undefined;
  } catch (error) {
    if (!(error instanceof TidemarkError)) throw error;
    return error.code;
  }
}

/** Waits for work that another call may have begun, with more time than this one has. */
function waitUntil(deadline: number, work: Promise<void>): Promise<void> {
  let timer: NodeJS.Timeout;
  const expiry = new Promise<void>((resolve) => (timer = setTimeout(resolve, deadline - performance.now())));
  return Promise.race([work, expiry]).finally(() => clearTimeout(timer));
}

/** Returns the key. The library would send a missing value as an empty one, and spread an array over several words. */
function checkWords(words: Bytes[]): Bytes {
  for (const word of words) {
    if (typeof word !== "string" && !Buffer.isBuffer(word)) {
      throw new TypeError(`keys and values must be strings or buffers, and one is of type ${typeof word}`);
    }
  }
  if (words[1] === undefined) throw new TidemarkError("ERR", `${String(words[0])} needs at least one key`);
  return words[1];
}
