import type { Client } from "./client.js";
import type { Session } from "./session.js";
import { joinTokens, MAX_MERGED, Tidier, wellFormed } from "./tokens.js";

/** Carries a session in requests and responses, as `session.token` gives it. */
export const TOKEN_HEADER = "tidemark-token";
/** Is "1" in a response for which a call under `session.partial` has left something out. */
export const PARTIAL_HEADER = "tidemark-partial";

/** Lets a token outlast a browser's restart during a long cut. */
const COOKIE_SECONDS = 7 * 24 * 60 * 60;
/** Keeps a response's headers well within the 4 KiB that nginx allows by default. */
const MAX_REMOVALS = 8;
/** Stands in a session for text that cannot be a token. No node accepts it. */
const MALFORMED = "malformed";
const PLAIN_VALUE = "1";
/**
 * A cookie has this value if its response passed on a service's header. Such a handler may make no call that would
 * find a bad token, so a request that brings the cookie has its tokens checked first.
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

/** The session of one HTTP request, for a framework that does not take Connect's middleware. */
export class Exchange {
  readonly session: Session;
  /** Set if a node must first merge or check the request's tokens. Await it before the handler runs. */
  readonly ready: Promise<void> | undefined;
  private readonly prefix: string;
  private readonly tidier = new Tidier();
  private readonly inCookies = new Set<string>();
  /** In cookies or the header. */
  private readonly brought: ReadonlySet<string>;
  /** By the check. They stay in the session, so that what depends on them fails. */
  private refused: string[] = [];

  constructor(
    client: Client,
    headers: { cookie?: string | null; token?: string | null },
    private readonly options: MiddlewareOptions = {},
  ) {
    this.prefix = options.cookiePrefix ?? "tidemark-token-";
    const cookies = options.headerOnly ? [] : (headers.cookie ?? "").split(";");
    let relayed = false;
    for (const cookie of cookies) {
      const [name = "", value] = cookie.trim().split("=", 2);
      const token = name.slice(this.prefix.length);
      if (!name.startsWith(this.prefix) || !wellFormed(token) || endsInAnotherToken(name, token)) continue;
      this.inCookies.add(token);
      relayed ||= value === RELAYED_VALUE;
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
    const { tokens, overflowed, rejected } = this.session.sender.past;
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
    const good = new Set([...(overflowed ? this.inCookies : tokens), ...named].sort());
    for (const token of bad) good.delete(token);
    const inHeader = [...good].filter((token) => good.size <= MAX_MERGED || !this.inCookies.has(token));
    const header: [string, string] = [TOKEN_HEADER, joinTokens(inHeader)];
    if (this.options.headerOnly) return [header];
    // Each token is a cookie of its own, and a response removes only those that its request brought. With one cookie,
    // the slower of two requests would undo what the quicker had seen. A token that was brought is set again if it
    // has replaced others, since another response may have removed it meanwhile.
    const cookies = [...good]
      .filter((token) => replaced || !known(token) || named.includes(token))
      .map((token) => this.cookie(token, this.options.domain, COOKIE_SECONDS, alreadyNamed ? RELAYED_VALUE : PLAIN_VALUE))
      .concat(this.removals(good, bad));
    return [header, ...cookies.map((cookie): [string, string] => ["set-cookie", cookie])];
  }

  /** Has bad cookies first. The rest are picked at random, so that overlapping responses remove different ones. */
  private removals(good: ReadonlySet<string>, bad: string[]): string[] {
    const { domain } = this.options;
    const removals: string[] = [];
    for (const token of bad.filter((each) => this.inCookies.has(each))) {
      removals.push(this.cookie(token, domain, 0));
      if (domain) removals.push(this.cookie(token, undefined, 0)); // it may be from before that was set
    }
    const rest = [...this.inCookies].filter((token) => !good.has(token) && !bad.includes(token));
    while (rest.length > 0 && removals.length < MAX_REMOVALS) {
      const [token] = rest.splice(Math.floor(Math.random() * rest.length), 1);
      removals.push(this.cookie(token!, domain, 0));
    }
    return removals.slice(0, MAX_REMOVALS);
  }

  private cookie(token: string, domain: string | undefined, seconds: number, value = PLAIN_VALUE): string {
    const scope = domain ? `; Domain=${domain}` : "";
    const secure = this.options.secure ? "; Secure" : "";
    return `${this.prefix}${token}=${value}; Path=/; Max-Age=${seconds}; HttpOnly; SameSite=Lax${scope}${secure}`;
  }
}

/** Whether a cookie is that of a middleware whose prefix starts with this one's, or is the start of it. */
function endsInAnotherToken(name: string, afterPrefix: string): boolean {
  const token = /.(Ag.{50})$/.exec(name)?.[1]; // of version 2
  return token !== undefined && token !== afterPrefix;
}

function tokensIn(header: string | null | undefined): string[] {
  const tokens = (header ?? "").split(",").map((token) => token.trim());
  return tokens.filter((token) => token !== "" && token !== "-").map((token) => (wellFormed(token) ? token : MALFORMED));
}
