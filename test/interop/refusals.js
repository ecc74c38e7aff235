// Tries what Tidemark refuses through ioredis's own helpers, and prints how each ended.
// Usage: node refusals.js HOST PORT KEY
import { Redis } from "ioredis";

const [host, port, key] = process.argv.slice(2);
const outcome = (promise) => promise.then(() => "applied", (error) => error.message.split(" ")[0]);

const redis = new Redis({ host, port: Number(port) });
const elsewhere = new Redis({ host, port: Number(port), db: 1 });
elsewhere.on("error", () => {});
console.log(
  await outcome(redis.multi().incr(key).call("STRONG", "-", "INCR", key).exec()),
  await outcome(elsewhere.incr(key)),
  await redis.get(key),
);
redis.disconnect();
elsewhere.disconnect();
