// The cart of ../checkout through a stock Redis client, with its tokens in the same cookies.
// Usage: node cart.js [NODE-ADDRESS [HTTP-PORT]]
import { randomUUID } from "node:crypto";
import { createServer } from "node:http";
import { Redis } from "ioredis";

const [node = "127.0.0.1:7000", port = 8081] = process.argv.slice(2);
// By default ioredis sends a command again when it reconnects, however late, and ONCE makes that safe for only 15 minutes.
const redis = new Redis(`redis://${node}`, { protocol: 2, autoResendUnfulfilledCommands: false, commandTimeout: 10_000 });

const server = createServer(async (request, response) => {
  const cookies = request.headers.cookie ?? "";
  const shopper = cookies.match(/(?:^|; )shopper=([\w-]+)/)?.[1] ?? randomUUID();
  // Each token is a cookie of its own, so that the slower of two requests that overlap cannot undo what the quicker has seen.
  const brought = Array.from(cookies.matchAll(/(?:^|; )token-([\w-]+)=/g), (match) => match[1]);
  let tokens = brought;

  // This is the whole pattern: send the tokens, of which a request takes 16, and keep the one that comes back.
  async function causal(...command) {
    while (tokens.length > 16) tokens = [await redis.call("MERGETOKENS", ...tokens.slice(0, 64)), ...tokens.slice(64)];
    const [reply, token] = await redis.call("CAUSAL", tokens.join() || "-", ...command);
    tokens = [token];
    return reply;
  }

  let body;
  try {
    const item = request.method === "POST" && request.url.match("^/cart/(.+)")?.[1];
    // Each addition is a line of its own, so that a checkout removes only those that it bought.
    if (item) await causal("HSET", `cart:${shopper}`, randomUUID(), decodeURIComponent(item));
    const lines = await causal("HGETALL", `cart:${shopper}`);
    body = Object.create(null);
    for (let index = 1; index < lines.length; index += 2) body[lines[index]] = (body[lines[index]] ?? 0) + 1;
  } catch (error) {
    tokens = error.message.match(/; token=([\w-]+)$/)?.slice(1) ?? tokens; // an error that tells of a key has one too
    const badToken = error.message.startsWith("BADTOKEN");
    if (badToken) tokens = []; // they would never work
    response.statusCode = badToken ? 400 : 503;
    body = { error: error.message };
  }
  const added = tokens.map((token) => `token-${token}=1`); // even one that was brought, which another response may have removed
  const removed = brought.filter((token) => !tokens.includes(token)).map((token) => `token-${token}=; Max-Age=0`);
  response.setHeader("Set-Cookie", [`shopper=${shopper}`, ...added, ...removed].map((pair) => `${pair}; Path=/; HttpOnly; SameSite=Lax`));
  response.setHeader("Content-Type", "application/json");
  response.end(JSON.stringify(body) + "\n");
});
server.listen(port, "127.0.0.1", () => console.log(`listening on http://127.0.0.1:${server.address().port}`));
