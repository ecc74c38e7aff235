import { randomBytes } from "node:crypto";
import type { Client } from "./client.js";
import type { Session } from "./session.js";
import { coverOf, joinTokens, MAX_MERGED, OVERFLOW, Tidier, wellFormed } from "./tokens.js";

/** Carries a session in requests and responses, as `session.token` gives it. */
export const TOKEN_HEADER = "tidemark-token";
/** Is "1" in a response for which a call under `session.partial` has left something out. */
export const PARTIAL_HEADER = "tidemark-partial";

/** Lets a token outlast a browser's restart during a long cut. */
const COOKIE_SECONDS = 7 * 24 * 60 * 60;
/** Keeps a response's headers well within the 4 KiB that nginx allows by default. */
const MAX_REMOVALS = 8;
/** How many cookies a response sets before it keeps only enough to cover them. */
const MAX_SET = 8;
/** Stands in a session for text that cannot be a token. No node accepts it. */
const MALFORMED = "malformed";
const PLAIN_VALUE = "1";
/**
 * A cookie's value starts with this if its response passed on a service's header. Such a handler may make no call
 * that would find a bad token, so a request that brings the cookie has its tokens checked first.
 */
const RELAYED_VALUE = "2";
/** The most that the check delays a handler, which may need no node. */
const CHECK_MS = 1000;

export interface MiddlewareOptions {
  /** Neither reads nor sets cookies. */
  headerOnly?: boolean;
  /** Starts each cookie's name. The default is "tidemark-token-". Give each cluster its own. */
  cookiePrefix?: string;
  /** Shares the cookies with subdomains, as is needed if each region has a host name of its own. */
  domain?: string;
  /** Keeps the cookies to HTTPS behind a proxy that ends TLS. With `middleware`, a request by TLS needs no setting. */
  secure?: boolean;
}

/** Throws if a browser would drop the cookies, which no later call could notice. */
export function completed(options: MiddlewareOptions): MiddlewareOptions & { cookiePrefix: string } {
  const { cookiePrefix = "tidemark-token-" } = options;
  const domain = options.domain ?? "";
  // Browsers drop a cookie with such a name unless it is Secure, and for "Host" also if it has a Domain.
  const special = /^__(?:Secure|(Host))-/i.exec(cookiePrefix);
  if (!/^[!-:<>-~]+$/.test(cookiePrefix) || !/^[\w.-]*$/.test(domain) || (special?.[1] && domain)) {
    throw new TypeError(`no browser keeps a cookie with the prefix "${cookiePrefix}" and the domain "${domain}"`);
  }
  return { ...options, cookiePrefix, secure: options.secure === true || special !== null };
}

/** The session of one HTTP request, for a framework that does not take Connect's middleware. */
export class Exchange {
  readonly session: Session;
  /** Set if a node must first merge or check the request's tokens. Await it before the handler runs. */
  readonly ready: Promise<void> | undefined;
  private readonly options: MiddlewareOptions;
  private readonly prefix: string;
  /** As in `Overlaps`. There is none unless a cookie has a nonce. */
  private readonly group: string | undefined;
  private readonly tidier = new Tidier();
  private readonly inCookies = new Set<string>();
  /** In cookies or the header. */
  private readonly brought: ReadonlySet<string>;
  /** By the check. They stay in the session, so that what depends on them fails. */
  private refused: string[] = [];

  constructor(
    client: Client,
    headers: { cookie?: string | null; token?: string | null },
    given: MiddlewareOptions = {},
  ) {
    const options = completed(given);
    this.options = options;
    this.prefix = options.cookiePrefix;
    const cookies = options.headerOnly ? [] : (headers.cookie ?? "").split(";");
    let relayed = false;
    for (const cookie of cookies) {
      const [name = "", value = ""] = cookie.trim().split("=", 2);
      const token = name.slice(this.prefix.length);
      if (!name.startsWith(this.prefix) || !wellFormed(token) || endsInAnotherToken(name, token)) continue;
      this.inCookies.add(token);
      relayed ||= value.startsWith(RELAYED_VALUE);
      if (value.length > PLAIN_VALUE.length) this.group ??= `${this.prefix}\n${headers.cookie}`;
    }
    this.session = client.session(...this.inCookies, tokensIn(headers.token).join(","));
    const { sender } = this.session;
    sender.past.tidier = this.tidier;
    this.brought = new Set(sender.past.tokens);
    // Cookies would pile up, and outlast their signing key, if the handler made no call.
    if (relayed || this.inCookies.size > MAX_REMOVALS) this.ready = this.check();
  }

  /**
   * The session, for a handler that goes on making calls after `responseHeaders`. No cookie can carry what those see.
   * So the handler must send `session.token` in the body, and have it sent back in the header.
   */
  streamingSession(): Session {
    this.tidier.streaming = true;
    return this.session;
  }

  private async check(): Promise<void> {
    const { sender } = this.session;
    this.refused = await sender.renew(Math.min(sender.deadline(), performance.now() + CHECK_MS));
  }

  /**
   * The response's headers, of which there are none unless it has something new. `alreadyNamed` is what its own token
   * header has, as from a service behind the handler. Replace that header, and append the others.
   * Later calls of the session fail, unless it is from `streamingSession`.
   */
  responseHeaders(alreadyNamed?: string | null): [name: string, value: string][] {
    this.tidier.headersSent = true;
    const headers = this.tokenHeaders(alreadyNamed);
    return this.tidier.leftOut ? [...headers, [PARTIAL_HEADER, "1"]] : headers;
  }

  private tokenHeaders(alreadyNamed?: string | null): [name: string, value: string][] {
    const { tokens, issued, overflowed, rejected } = this.session.sender.past;
    const named = tokensIn(alreadyNamed);
    const kept = tokens.filter((token) => this.brought.has(token)).length;
    const replaced = kept < this.brought.size && !overflowed;
    const unchanged = !replaced && kept === tokens.length;
    const refused = alreadyNamed ? this.refused : [];
    // The service may have rejected every token, or been sent none. Setting them again has the next request find out.
    if (alreadyNamed && named.length === 0 && !this.ready && unchanged) named.push(...this.inCookies);
    // What a call has read may be covered only by a token from the header, which a browser's next page will not bring.
    const known = (token: string) => this.inCookies.has(token) || (this.brought.has(token) && !this.tidier.answered);
    const nothingNew = unchanged && named.length === 0 && !rejected && refused.length === 0;
    if (nothingNew && tokens.every(known)) return [];
    const bad = [MALFORMED, ...(this.tidier.bad ?? refused)];
    // If the handler caused an overflow and no call has failed for it, the user's next request must.
    const held = overflowed ? [...this.inCookies, ...issued, ...(this.brought.has(OVERFLOW) ? [] : [OVERFLOW])] : tokens;
    const good = new Set([...held, ...named].sort());
    for (const token of bad) good.delete(token);
    const inHeader = [...good].filter((token) => good.size <= MAX_MERGED || !this.inCookies.has(token));
    const header: [string, string] = [TOKEN_HEADER, joinTokens(fewOf(inHeader, issued, MAX_MERGED))];
    if (this.options.headerOnly) return [header];
    // Each token is a cookie of its own, and a response removes only those that its request brought. With one cookie,
    // the slower of two requests would undo what the quicker had seen. A token that was brought is set again if it
    // has replaced others, since another response may have removed it meanwhile.
    const inService = new Set(named);
    const wanted = [...good].filter((token) => replaced || !known(token) || inService.has(token));
    const value = alreadyNamed ? RELAYED_VALUE : PLAIN_VALUE;
    const relayed = named.filter((token) => !this.brought.has(token));
    const { set, outdone } = this.share(fewOf(wanted, issued, MAX_SET), value, [issued, relayed]);
    const cookies = set
      .map((token) => this.cookie(token, this.options.domain, COOKIE_SECONDS, value + nonce()))
      .concat(this.removals(new Set([...good, ...set]), bad, outdone));
    return [header, ...cookies.map((cookie): [string, string] => ["set-cookie", cookie])];
  }

  /**
   * Trades tokens with the responses that overlap this one. Those of nodes and those of services are kept apart,
   * and any other may be forged, so it is set as it is.
   */
  private share(own: string[], value: string, sources: (readonly string[])[]): { set: string[]; outdone: string[] } {
    if (this.group === undefined) return { set: own, outdone: [] };
    const { overlaps } = this.session.sender.region;
    const shares = sources.map((tokens, source) => {
      const some = own.filter((token) => tokens.includes(token));
      own = own.filter((token) => !some.includes(token));
      return overlaps.join(`${source}${value}${this.group}`, some);
    });
    const set = [...new Set([...own, ...shares.flatMap((share) => share.set)])];
    return { set, outdone: shares.flatMap((share) => share.outdone).filter((token) => !set.includes(token)) };
  }

  /**
   * Has bad cookies first, and then those of overlapping responses.
   * The rest are picked at random, so that overlapping responses remove different ones.
   */
  private removals(good: ReadonlySet<string>, bad: string[], outdone: string[]): string[] {
    const { domain } = this.options;
    const removals: string[] = [];
    for (const token of bad.filter((each) => this.inCookies.has(each))) {
      removals.push(this.cookie(token, domain, 0));
      if (domain) removals.push(this.cookie(token, undefined, 0)); // it may be from before that was set
    }
    for (const token of outdone) removals.push(this.cookie(token, domain, 0));
    const rest = [...this.inCookies].filter((token) => !good.has(token) && !bad.includes(token));
    while (rest.length > 0 && removals.length < MAX_REMOVALS) {
      const [token] = rest.splice(Math.floor(Math.random() * rest.length), 1);
      removals.push(this.cookie(token!, domain, 0));
    }
    return removals.slice(0, MAX_REMOVALS);
  }

  /**
   * It must come with a form that another site posts, as after a payment. A token grants no right, so that is safe.
   * Browsers take SameSite=None only with Secure, and a cookie that says nothing is the nearest thing without it.
   */
  private cookie(token: string, domain: string | undefined, seconds: number, value = PLAIN_VALUE): string {
    const scope = domain ? `; Domain=${domain}` : "";
    const secure = this.options.secure ? "; Secure; SameSite=None" : "";
    return `${this.prefix}${token}=${value}; Path=/; Max-Age=${seconds}; HttpOnly${scope}${secure}`;
  }
}

/** Ends a cookie's value, so that no two browsers bring the same cookies, even if they have the same tokens. */
function nonce(): string {
  return randomBytes(6).toString("base64url");
}

/**
 * Covers some tokens if there are more than `most`, as when a handler has gathered them from many services.
 * Any but the issued ones may be bad, so they never stand in for those. If too many cannot be read, the user's next
 * request gets BADTOKEN, and does not go on without them.
 */
function fewOf(tokens: string[], issued: readonly string[], most: number): string[] {
  if (tokens.length <= most) return tokens;
  const { cover, unknown } = coverOf(tokens.filter((token) => !issued.includes(token)));
  const few = [...tokens.filter((token) => issued.includes(token)), ...cover];
  return [...few, ...(unknown.length > 0 && few.length + unknown.length > most ? [OVERFLOW] : unknown)].sort();
}

/** Whether a cookie is that of a middleware whose prefix starts with this one's, or is the start of it. */
function endsInAnotherToken(name: string, afterPrefix: string): boolean {
  const token = /.(A[g-v].{50})$/.exec(name)?.[1]; // of version 2, with any marks
  return token !== undefined && token !== afterPrefix;
}

function tokensIn(header: string | null | undefined): string[] {
  const tokens = (header ?? "").split(",").map((token) => token.trim());
  return tokens.filter((token) => token !== "" && token !== "-").map((token) => (wellFormed(token) ? token : MALFORMED));
}
