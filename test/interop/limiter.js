// Has each of some nodes' clients try eight times for a limit of ten, and prints how many got through.
// Usage: node limiter.js LOGIN HOST:PORT...
import { RateLimiterRedis } from "rate-limiter-flexible";
import { createClient } from "redis";

const [username, ...addresses] = process.argv.slice(2);
const open = (address) => createClient({ url: `redis://${address}`, username, password: "any" }).connect();
const stores = await Promise.all(addresses.map(open));
const limiters = stores.map((storeClient) => new RateLimiterRedis({ storeClient, useRedisPackage: true, points: 10, duration: 0 }));
const attempts = await Promise.allSettled(limiters.flatMap((limiter) => Array.from({ length: 8 }, () => limiter.consume("ann"))));
for (const { reason } of attempts) if (reason instanceof Error) throw reason;
console.log(attempts.filter(({ status }) => status === "fulfilled").length);
for (const store of stores) store.destroy();
