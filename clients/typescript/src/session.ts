import { Commands, StrongCommands } from "./commands.js";
import { ranked, type Choice, type Ranked } from "./ranked.js";
import type { Reads } from "./reads.js";
import type { Bytes } from "./request.js";
import type { Sender } from "./sender.js";
import { joinTokens } from "./tokens.js";

/**
 * One user's view of the store: all that it has written and seen. It is cheap to make, needs no closing,
 * and may have many calls under way. `Value` is the type in which it gives values, members and keys.
 */
export class Session<Value extends Bytes = string> {
  constructor(/** @internal */ readonly sender: Sender) {}

  /** Calls that are linearizable for each key, and cost a round trip between regions. */
  get strong(): StrongCommands<Value> {
    return new StrongCommands(this.sender, "strong");
  }

  /** Calls that act on everything that the session has written or seen. */
  get causal(): Commands<Value> {
    return new Commands(this.sender, "causal");
  }

  /** Reads that use whatever the nearest copy holds. Writes wait for the session's token, as causal ones do. */
  get eventual(): Commands<Value> {
    return new Commands(this.sender, "eventual");
  }

  /**
   * Exports the session, for a cookie or another service in any region. It is "-" at first and normally one token.
   * After `merge` or concurrent calls it is several joined by commas, until the next call succeeds.
   * Concurrent calls leave at most six.
   */
  get token(): string {
    return joinTokens(this.sender.past.tokens);
  }

  /** Whether a call has failed with BADTOKEN, so that the session's tokens are not worth keeping. */
  get rejected(): boolean {
    return this.sender.past.rejected;
  }

  /**
   * Makes later calls include what the tokens name. The next call checks them. A session that is given over 1,024
   * between calls, or one that is too long to be a token, fails every later call with BADTOKEN.
   */
  merge(...tokens: (string | null | undefined)[]): void {
    this.sender.past.add(tokens.join(","));
  }

  /**
   * The same session, but with writes that carry `id` in place of a fresh one. Writes with the same id and key take
   * effect once in 15 minutes, and all get the first one's result. Once a write has ended in UNKNOWN, so does every
   * repeat that is refused. But a client cannot know what became of an id of your own making in another client.
   */
  once(id: string): Session<Value> {
    return new Session(this.sender.with({ once: id }));
  }

  /**
   * The same session, but with causal and eventual reads that include every write to their keys that was acknowledged,
   * in any region, more than `boundMs` before. They fail with BEHIND once a region has been out of reach for that long.
   */
  fresh(boundMs: number): Session<Value> {
    return new Session(this.sender.with({ freshMs: boundMs }));
  }

  /** The same session, but with calls that a signal can abort, or that have less time than the client allows. */
  with(limits: { signal?: AbortSignal; timeoutMs?: number }): Session<Value> {
    const { signal = this.sender.settings.signal, timeoutMs = this.sender.settings.timeoutMs } = limits;
    return new Session(this.sender.with({ signal, timeoutMs }));
  }

  /** The same session, but giving values, members and keys as buffers. The names of fields stay text. */
  binary(): Session<Buffer> {
    return new Session(this.sender.with({ binary: true }));
  }

  /**
   * Runs some work, with the session that it must use, for a user whose last region may be out of reach. Where a call
   * would fail with BEHIND, because what the session has seen is stranded in that region, it acts on the rest. So the
   * user may miss her latest changes, and should be told so if `partial` is true. The session keeps all its tokens, and
   * acts on them whole once the region is back. Other calls fail until then.
   */
  async partial<Result>(work: (at: Session<Value>) => Promise<Result>): Promise<{ value: Result; partial: boolean }> {
    const { past, settings } = this.sender;
    let partial = false;
    const onLeftOut = () => {
      partial = true;
      if (past.tidier) past.tidier.leftOut = true;
      settings.onLeftOut?.();
    };
    const value = await work(new Session(this.sender.with({ onLeftOut })));
    return { value, partial };
  }

  /** Makes a read with the first of some choices that can be had in time, and tells which that was. */
  ranked<Result>(choices: readonly Choice[], read: (at: Reads<Value>) => Promise<Result>): Promise<Ranked<Result>> {
    return ranked(this.sender, choices, read);
  }
}
