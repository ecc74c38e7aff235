// Carries out the orders of the conformance cases. test/clients/doc.go describes them.
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { createInterface } from "node:readline";
import { Client, middleware, sessionOf, streamingSessionOf, TidemarkError } from "@quayside/tidemark";
import type { Bytes, Choice, ClientOptions, Level, MiddlewareOptions, Session } from "@quayside/tidemark";

interface Order {
  id: number;
  verb: "connect" | "close" | "time" | "serve" | "session" | "token" | "call" | "next" | "stop";
  on: number;
  options: ClientOptions & MiddlewareOptions & { ca?: string };
  tokens?: string[];
  level: Level;
  method: string;
  args?: unknown[];
  once?: string;
  freshMs?: number;
  timeoutMs?: number;
  binary?: boolean;
  partial?: boolean;
  choices?: Choice[];
}

const made = new Map<number, unknown>();

function keep(order: Order, thing: unknown): number {
  made.set(order.id, thing);
  return order.id;
}

function argumentOf(given: unknown): unknown {
  if (typeof given !== "object" || given === null || Array.isArray(given)) return given;
  if ("ms" in given) return given.ms;
  if ("at" in given) return new Date(given.at as number);
  if ("hex" in given) return Buffer.from(given.hex as string, "hex");
  if ("big" in given) return BigInt(given.big as string);
  return "options" in given ? given.options : given;
}

function resultOf(value: unknown): unknown {
  if (Buffer.isBuffer(value)) return value.toString("hex");
  if (typeof value === "bigint") return String(value);
  if (value instanceof TidemarkError) return { failed: value.code };
  if (Array.isArray(value)) return value.map(resultOf);
  return value === Infinity ? -1 : (value ?? null);
}

function invoke(commands: object, order: Order): unknown {
  const method = Reflect.get(commands, order.method) as (...args: unknown[]) => unknown;
  const args = (order.args ?? []).map(argumentOf);
  const result = method.apply(commands, args);
  for (const reused of args) if (Buffer.isBuffer(reused)) reused.fill("x");
  return result instanceof Promise ? result : keep(order, result);
}

function call(session: Session<Bytes>, order: Order): unknown {
  if (order.partial) {
    return session.partial(async (at) => resultOf(await call(at, { ...order, partial: false })));
  }
  if (order.once) session = session.once(order.once);
  if (order.freshMs) session = session.fresh(order.freshMs);
  if (order.binary) session = session.binary();
  session = session.with({ timeoutMs: order.timeoutMs });
  if (order.choices) return session.ranked(order.choices, (at) => Promise.resolve(invoke(at, order)));
  return invoke(session[order.level], order);
}

const OWN_COOKIES = ["own=1"];

async function respondLate({ causal }: Session, response: ServerResponse): Promise<void> {
  const outcomeOf = (call: Promise<unknown>): Promise<string> =>
    call.then(
      () => " OK",
      (error: TidemarkError) => ` ${error.code}`,
    );
  const held = outcomeOf(causal.set("held", "1"));
  await causal.get("arrived");
  response.write("begun");
  response.write(await held);
  response.write(await outcomeOf(causal.set("key", "1")));
  response.end(await outcomeOf(causal.get("key")));
}

async function respond(request: IncomingMessage, response: ServerResponse): Promise<void> {
  if (request.url === "/late") return respondLate(sessionOf(request), response);
  if (request.url === "/streaming") return respondLate(streamingSessionOf(request), response);
  const session = sessionOf(request);
  const { causal } = session;
  response.setHeader("Set-Cookie", OWN_COOKIES);
  try {
    for (const step of request.url!.slice(1).split("/")) {
      if (step === "get") await causal.get("key");
      else if (step === "set") await causal.set("key", "10");
      else if (step === "partial") await session.partial((at) => at.causal.set("key", "10"));
      else if (step === "three") await Promise.all(["100", "200", "400"].map((bits) => causal.set("together", bits)));
      // Node.js takes these, though its declarations do not.
      else if (step === "start") response.writeHead(201, null as never, { Started: true as never });
      else response.setHeader("Tidemark-Token", step);
    }
  } catch {
    response.writeHead(500, { "Set-Cookie": OWN_COOKIES });
  }
  if (!Reflect.get(response, "_header")) response.writeHead(response.statusCode); // as some middleware does
  response.end();
}

async function serve(client: Client, options: MiddlewareOptions): Promise<number> {
  const carryTokens = middleware(client, options);
  const server = createServer((request, response) => {
    carryTokens(request, response, () => void respond(request, response));
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return (server.address() as AddressInfo).port;
}

async function obey(order: Order): Promise<unknown> {
  const on = made.get(order.on);
  switch (order.verb) {
    case "connect": {
      const tls = order.options.ca ? { ca: readFileSync(order.options.ca) } : undefined;
      return keep(order, await Client.connect({ ...order.options, tls }));
    }
    case "close":
      return (on as Client).close();
    case "time":
      return (await (on as Client).time()).getTime();
    case "serve":
      return serve(on as Client, order.options).catch(() => 0);
    case "session":
      return keep(order, (on as Client).session(...(order.tokens ?? [])));
    case "token":
      return (on as Session).token;
    case "call":
      return call(on as Session, order);
    case "next":
      return (await (on as AsyncGenerator<unknown, void>).next()).value;
    case "stop":
      return (await (on as AsyncGenerator<unknown, void>).return()).value;
  }
}

async function answer(order: Order): Promise<void> {
  try {
    console.log(JSON.stringify({ id: order.id, value: resultOf(await obey(order)) }));
  } catch (error) {
    if (!(error instanceof TidemarkError)) throw error;
    console.log(JSON.stringify({ id: order.id, code: error.code, message: error.message, once: error.once }));
  }
}

// The process must end by itself with its input, which shows that closed clients leave nothing behind.
for await (const line of createInterface({ input: process.stdin })) void answer(JSON.parse(line) as Order);
