// The cart of ../checkout through a stock Redis client, with the token in the same cookie.
// Usage: node cart.js [NODE-ADDRESS [HTTP-PORT]]
import { randomUUID } from "node:crypto";
import { createServer } from "node:http";
import { Redis } from "ioredis";

const [node = "127.0.0.1:7000", port = 8081] = process.argv.slice(2);
// By default ioredis sends a command again when it reconnects, however late, and ONCE makes that safe for only 15 minutes.
const redis = new Redis(`redis://${node}`, { protocol: 2, autoResendUnfulfilledCommands: false, commandTimeout: 10_000 });

const server = createServer(async (request, response) => {
  const cookie = (name) => request.headers.cookie?.match(`(?:^|; )${name}=([\\w-]+)`)?.[1];
  const shopper = cookie("shopper") ?? randomUUID();
  let token = cookie("token") ?? "-";

  // This is the whole pattern: send the token, and keep the one that comes back.
  async function causal(...command) {
    const [reply, newToken] = await redis.call("CAUSAL", token, ...command);
    token = newToken;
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
    token = error.message.match(/; token=([\w-]+)$/)?.[1] ?? token; // an error that tells of a key has one too
    const badToken = error.message.startsWith("BADTOKEN");
    if (badToken) token = "-"; // it would never work
    response.statusCode = badToken ? 400 : 503;
    body = { error: error.message };
  }
  response.setHeader("Set-Cookie", [`shopper=${shopper}`, `token=${token}`].map((pair) => `${pair}; Path=/; HttpOnly; SameSite=Lax`));
  response.setHeader("Content-Type", "application/json");
  response.end(JSON.stringify(body) + "\n");
});
server.listen(port, "127.0.0.1", () => console.log(`listening on http://127.0.0.1:${server.address().port}`));
