import type { IncomingMessage, OutgoingHttpHeader, OutgoingHttpHeaders, ServerResponse } from "node:http";
import { TLSSocket } from "node:tls";
import type { Client } from "./client.js";
import { completed, Exchange, TOKEN_HEADER, type MiddlewareOptions } from "./exchange.js";
import type { Session } from "./session.js";

const exchanges = new WeakMap<IncomingMessage, Exchange>();

function exchangeOf(request: IncomingMessage): Exchange {
  const exchange = exchanges.get(request);
  if (!exchange) throw new Error("this request has not passed through Tidemark's middleware");
  return exchange;
}

/**
 * The session that `middleware` has given a request. Once the response's body has begun, no cookie could carry a call.
 * So a later one fails with ERR, and a write that is still under way ends in UNKNOWN.
 */
export function sessionOf(request: IncomingMessage): Session {
  return exchangeOf(request).session;
}

/**
 * As `sessionOf`, for a handler that goes on making calls once its response's body has begun.
 * It must send `session.token` in the body, and have it sent back in the header.
 */
export function streamingSessionOf(request: IncomingMessage): Session {
  return exchangeOf(request).streamingSession();
}

/**
 * Middleware for Express, Connect or node:http. It gives each request a session that has seen the tokens in its cookies
 * and its header. If the session has moved on by the time that the response's body begins, the headers carry its new
 * token in both ways, and any that the handler has put in the header. After BADTOKEN they clear the bad tokens, so that
 * the user's next request works. It throws if no cookie can have the options' prefix or domain.
 */
export function middleware(client: Client, given: MiddlewareOptions = {}) {
  const options = completed(given);
  return (request: IncomingMessage, response: ServerResponse, next: () => void): void => {
    const headers = { cookie: request.headers.cookie, token: request.headers[TOKEN_HEADER]?.toString() };
    const secure = options.secure === true || request.socket instanceof TLSSocket;
    const exchange = new Exchange(client, headers, { ...options, secure });
    exchanges.set(request, exchange);
    addHeadersLast(response, exchange);
    if (exchange.ready) void exchange.ready.then(() => next());
    else next();
  };
}

type GivenHeaders = OutgoingHttpHeaders | OutgoingHttpHeader[];

/**
 * Node.js has no event for this. Every way to begin a response goes through writeHead, which fixes the headers but
 * does not send them. So a handler's own call of it is put off until the body begins.
 */
function addHeadersLast(response: ServerResponse, exchange: Exchange): void {
  const writeHead = response.writeHead.bind(response);
  let bodyBegun = false;
  let putOff: (() => void) | undefined;
  response.writeHead = (status: number, second?: string | GivenHeaders, third?: GivenHeaders) => {
    // Other middleware, such as express-session, asks again when it sees that Node.js has no headers yet.
    if (putOff) return response;
    // Headers that are passed on would replace those already set, our cookies among them. So they are set here.
    const given = pairsOf((typeof second === "string" ? third : (third ?? second)) ?? {});
    for (const [name] of given) response.removeHeader(name);
    for (const [name, value] of given) if (value !== undefined) appendHeader(response, name, value);
    response.statusCode = status;
    if (typeof second === "string") response.statusMessage = second;
    const finish = () => {
      for (const [name, value] of exchange.responseHeaders(response.getHeader(TOKEN_HEADER)?.toString())) {
        if (name === TOKEN_HEADER) response.setHeader(name, value);
        else appendHeader(response, name, value);
      }
      return writeHead(status);
    };
    if (bodyBegun) return finish();
    putOff = finish;
    return Object.defineProperty(response, "headersSent", { value: true, configurable: true });
  };

  function beginBody(): void {
    bodyBegun = true;
    const finish = putOff;
    if (!finish) return;
    putOff = undefined;
    Reflect.deleteProperty(response, "headersSent");
    finish();
  }

  for (const name of ["write", "end", "flushHeaders"] as const) {
    const send = response[name].bind(response) as (...args: unknown[]) => never;
    response[name] = (...args: unknown[]) => {
      beginBody();
      return send(...args);
    };
  }
}

/** The response's own method would push onto the handler's array, which other responses may share. */
function appendHeader(response: ServerResponse, name: string, value: OutgoingHttpHeader): void {
  const earlier = response.getHeader(name);
  response.setHeader(name, earlier === undefined ? value : [earlier, value].flat().map(String));
}

function pairsOf(headers: GivenHeaders): [string, OutgoingHttpHeader | undefined][] {
  if (!Array.isArray(headers)) return Object.entries(headers);
  const flat = Array.isArray(headers[0]) ? headers.flat() : headers;
  return Array.from({ length: flat.length / 2 }, (_, index) => [String(flat[2 * index]), flat[2 * index + 1]]);
}
