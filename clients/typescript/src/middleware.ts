import type { IncomingMessage, OutgoingHttpHeader, OutgoingHttpHeaders, ServerResponse } from "node:http";
import { TLSSocket } from "node:tls";
import type { Client } from "./client.js";
import type { Session } from "./session.js";
import { joinTokens, wellFormed } from "./tokens.js";

/** Carries a session in requests and responses, as `session.token` gives it. */
export const TOKEN_HEADER = "tidemark-token";

/** Lets a token outlast a browser's restart during a long cut. */
const COOKIE_SECONDS = 7 * 24 * 60 * 60;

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
  private readonly prefix: string;
  private readonly inCookies: string[] = [];
  private readonly brought: string;

  constructor(
    client: Client,
    headers: { cookie?: string | null; token?: string | null },
    private readonly options: MiddlewareOptions = {},
  ) {
    this.prefix = options.cookiePrefix ?? "tidemark-token-";
    const cookies = options.headerOnly ? [] : (headers.cookie ?? "").split(";");
    for (const cookie of cookies) {
      const [name = ""] = cookie.trim().split("=", 1);
      const token = name.slice(this.prefix.length);
      if (name.startsWith(this.prefix) && wellFormed(token)) this.inCookies.push(token);
    }
    this.session = client.session(this.inCookies.join(","), headers.token?.replaceAll(" ", ""));
    this.brought = this.session.token;
  }

  /** The headers to append to the response. There are none unless the session has moved on. */
  responseHeaders(): [name: string, value: string][] {
    const { token, rejected } = this.session;
    if (token === this.brought && !rejected) return [];
    const held = rejected ? [] : token.split(",").filter(wellFormed);
    const headers: [string, string][] = [[TOKEN_HEADER, joinTokens(held)]];
    if (this.options.headerOnly) return headers;
    // Each token is a cookie of its own, and a response removes only those that its request brought. With one cookie,
    // the slower of two requests would undo what the quicker had seen. A token that was brought is set again, since
    // another response may have removed it meanwhile.
    for (const kept of held) headers.push(["set-cookie", this.cookie(kept, COOKIE_SECONDS)]);
    for (const old of this.inCookies) {
      if (!held.includes(old)) headers.push(["set-cookie", this.cookie(old, 0)]);
    }
    return headers;
  }

  private cookie(token: string, seconds: number): string {
    const domain = this.options.domain ? `; Domain=${this.options.domain}` : "";
    const secure = this.options.secure ? "; Secure" : "";
    return `${this.prefix}${token}=1; Path=/; Max-Age=${seconds}; HttpOnly; SameSite=Lax${domain}${secure}`;
  }
}

const sessions = new WeakMap<IncomingMessage, Session>();

/** The session that `middleware` has given a request. */
export function sessionOf(request: IncomingMessage): Session {
  const session = sessions.get(request);
  if (!session) throw new Error("this request has not passed through Tidemark's middleware");
  return session;
}

/**
 * Middleware for Express, Connect or node:http. It gives each request a session that has seen the tokens in its cookies
 * and its header. If the session has moved on by the time that the response's headers are written, they carry its new
 * token in both ways. After BADTOKEN they clear the tokens, so that the user's next request works.
 */
export function middleware(client: Client, options: MiddlewareOptions = {}) {
  return (request: IncomingMessage, response: ServerResponse, next: () => void): void => {
    const headers = { cookie: request.headers.cookie, token: request.headers[TOKEN_HEADER]?.toString() };
    const secure = options.secure === true || request.socket instanceof TLSSocket;
    const exchange = new Exchange(client, headers, { ...options, secure });
    sessions.set(request, exchange.session);
    addHeadersLast(response, exchange);
    next();
  };
}

type GivenHeaders = OutgoingHttpHeaders | OutgoingHttpHeader[];

/** Node.js has no event for this. Every way to begin a response goes through writeHead. */
function addHeadersLast(response: ServerResponse, exchange: Exchange): void {
  const writeHead = response.writeHead.bind(response);
  response.writeHead = (status: number, second?: string | GivenHeaders, third?: GivenHeaders) => {
    // Headers that are passed on would replace those already set, our cookies among them. So they are set here.
    const given = pairsOf((typeof second === "object" ? second : third) ?? {});
    for (const [name] of given) response.removeHeader(name);
    for (const [name, value] of [...given, ...exchange.responseHeaders()]) {
      if (value !== undefined) response.appendHeader(name, typeof value === "number" ? String(value) : value.slice());
    }
    return typeof second === "string" ? writeHead(status, second) : writeHead(status);
  };
}

function pairsOf(headers: GivenHeaders): [string, OutgoingHttpHeader | undefined][] {
  if (!Array.isArray(headers)) return Object.entries(headers);
  const flat = Array.isArray(headers[0]) ? headers.flat() : headers;
  return Array.from({ length: flat.length / 2 }, (_, index) => [String(flat[2 * index]), flat[2 * index + 1]]);
}
