// Uses two libraries for locks and two for rate limits until it is killed, and reports as locks_test.go describes.
// Usage: node locks.js REGION HOST:PORT LIFETIME-MS ADMISSIONS
import { setTimeout as sleep } from "node:timers/promises";
import { Redis } from "ioredis";
import { RedisStore } from "rate-limit-redis";
import { RateLimiterRedis } from "rate-limiter-flexible";
import { Mutex } from "redis-semaphore";
import Redlock from "redlock";

const [region, address] = process.argv.slice(2);
const [lifetime, admissions] = process.argv.slice(4).map(Number);
const hour = 3600;

function connect() {
  return new Redis(`redis://${address}`).on("error", () => undefined);
}

// Faults make calls fail. A library that always fails never reports, which the test notices.
async function repeat(library, once) {
  const say = (...words) => process.stdout.write(`${[library, region, ...words].join(" ")}\n`);
  for (;;) {
    await once(say).catch(() => undefined);
    await sleep(30);
  }
}

function lock(library, acquire) {
  return repeat(library, async (say) => {
    const asked = Date.now();
    const release = await acquire();
    const got = Date.now();
    await sleep(20);
    say("held", asked, got, Date.now());
    await release();
    say("released");
    await sleep(150); // so that the others get a turn
  });
}

function limit(library, admits) {
  return repeat(library, async (say) => {
    const key = String(Math.floor(Date.now() / 500));
    say((await admits(key)) ? "admitted" : "limited", key);
  });
}

const redlock = new Redlock([connect()]).on("clientError", () => undefined);
const semaphores = connect();
const flexible = new RateLimiterRedis({ storeClient: connect(), points: admissions, duration: hour });
const counters = connect();
const store = new RedisStore({ sendCommand: (...words) => counters.call(...words) });
await store.init({ windowMs: hour * 1000 });

await Promise.all([
  lock("redlock", async () => {
    const held = await redlock.lock("redlock", lifetime);
    return async () => (await held.extend(lifetime)).unlock();
  }),
  lock("redis-semaphore", async () => {
    const mutex = new Mutex(semaphores, "redis-semaphore", { lockTimeout: lifetime });
    await mutex.acquire();
    return () => mutex.release();
  }),
  limit("rate-limit-redis", async (key) => (await store.increment(key)).totalHits <= admissions),
  limit("rate-limiter-flexible", (key) =>
    flexible.consume(key).then(
      () => true,
      (refusal) => (refusal instanceof Error ? Promise.reject(refusal) : false),
    )),
]);
