/** The first word of a node's error, or one of the last four, which are the client's own. */
export type ErrorCode =
  | "UNKNOWN" // a write may have taken effect, or may yet
  | "NOQUORUM" // the machines or regions needed cannot be reached
  | "BEHIND" // this region lacks something that the session has seen, or cannot show that it is fresh enough
  | "OVERLOADED"
  | "BADTOKEN" // the session keeps the token, so all its calls will fail
  | "LEVEL"
  | "NOAUTH"
  | "WRONGPASS"
  | "NOPERM"
  | "WRONGTYPE"
  | "LOSTPLACE" // entries may lie behind a stream's cursor; follow it again from "0", and pass over the ids that you have had
  | "CROSSSLOT" // a transaction names keys of different slots
  | "ERR"
  | "SCRIPT" // a script ran, and ended with this error; the writes that it had made by then stay
  | "UNAVAILABLE" // no node answered
  | "ABORTED"
  | "CLOSED";

const PASSING: ReadonlySet<ErrorCode> = new Set(["UNKNOWN", "NOQUORUM", "BEHIND", "OVERLOADED", "UNAVAILABLE"]);

/**
 * A failed call. Only UNKNOWN leaves open whether a write took effect. After any other but SCRIPT it did not and never will.
 */
export class TidemarkError extends Error {
  override readonly name = "TidemarkError";
  /** Set on UNKNOWN. To settle the write, repeat it with `session.once` and this id, within 15 minutes of the call. */
  readonly once: string | undefined;
  /** Set if the error tells of a key's state. The session has taken it. */
  readonly token: string | undefined;

  constructor(
    readonly code: ErrorCode,
    detail: string,
    options: { once?: string; token?: string; cause?: unknown } = {},
  ) {
    super(`${code} ${detail}`, options);
    this.once = options.once;
    this.token = options.token;
  }

  /** Whether the same request might succeed later. */
  get passing(): boolean {
    return PASSING.has(this.code);
  }
}

export function parseError(text: string): TidemarkError {
  const [code = ""] = text.split(" ", 1);
  // An error that quotes a caller's words closes the quotation, so those never pass for a token.
  const ending = /; token=([\w,-]+)$/.exec(text);
  return new TidemarkError(code as ErrorCode, text.slice(code.length + 1, ending?.index), { token: ending?.[1] });
}

/** The wire has one code for want of the other regions and of this one's machines, so this goes by the text. */
export function saysCutOff(error: TidemarkError): boolean {
  return error.code === "NOQUORUM" && error.message.includes("across regions cannot be reached");
}

/** Whether a token names writes that only a region out of reach has. No retry can mend that. */
export function saysStranded(error: TidemarkError): boolean {
  return error.code === "BEHIND" && error.message.includes("stranded");
}

/** Whether a node has shed a request for its key's size or deletions, which says nothing of other keys. */
export function blamesKey(error: TidemarkError): boolean {
  return error.code === "OVERLOADED" && /large key|this key has too many/.test(error.message);
}

/** Whether another user has sent a refused write under its id. That may have been its own attempt, by an old login. */
export function saysOtherUserSent(error: TidemarkError): boolean {
  return error.message.startsWith("ERR another user has already sent this command");
}

export function cutOffError(): TidemarkError {
  return new TidemarkError(
    "NOQUORUM",
    "this region is cut off from the majority, and the call did nothing; retry later, or use a weaker level",
  );
}

/** Of a connection that got NOAUTH, which stands if no other can be opened. */
export class LoggedOutError extends TidemarkError {
  constructor() {
    super("UNAVAILABLE", "the node has logged this connection out");
  }
}

/** Of a call whose token could reach no cookie. Unlike a node's ERR, it says nothing of an earlier attempt. */
export class HeadersSentError extends TidemarkError {
  constructor() {
    const detail = "the response's headers have been sent, so no cookie could carry this call";
    super("ERR", `${detail}; make it sooner, or use streamingSessionOf`);
  }
}

/** Of a call that was answered after the response's headers had been sent. */
export function overtakenByHeaders(once: string | undefined): TidemarkError {
  if (once === undefined) return new HeadersSentError();
  const detail = "the response's headers were sent during the write, so the user's next request may miss it";
  return new TidemarkError("UNKNOWN", `${detail}; wait for a write before responding`, { once });
}

export function removedUserError(): TidemarkError {
  return new TidemarkError("NOAUTH", "the cluster no longer accepts this user and password");
}

export function closedError(): TidemarkError {
  return new TidemarkError("CLOSED", "the client is closed");
}

export function abortedError(signal: AbortSignal): TidemarkError {
  return new TidemarkError("ABORTED", "the call was aborted", { cause: signal.reason });
}
