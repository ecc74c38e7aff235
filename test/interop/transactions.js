// Runs transactions through ioredis, node-redis and rate-limiter-flexible, and exits with an error if any misbehaves.
// Usage: node transactions.js HOST:PORT...
import assert from "node:assert/strict";
import { Cluster, Redis } from "ioredis";
import { RateLimiterRedis } from "rate-limiter-flexible";
import { createClient, WatchError } from "redis";

const addresses = process.argv.slice(2);
const [io, ioOther] = [new Redis(`redis://${addresses[0]}`), new Redis(`redis://${addresses[0]}`)];
const cluster = new Cluster([`redis://${addresses[1]}`]);
for (const [client, key] of [[io, "ioredis:one"], [cluster, "ioredis:cluster"]]) {
  const replies = await client.multi().incr(key).pexpire(key, 60_000).hget(key, "f").get(key).exec();
  assert.deepEqual(replies.map(([error, reply]) => error?.message.split(" ")[0] ?? reply), [1, 1, "WRONGTYPE", "1"]);
}
await io.watch("ioredis:one");
await ioOther.set("ioredis:one", "theirs");
assert.equal(await io.multi().set("ioredis:one", "ours").exec(), null);
await assert.rejects(io.multi().del("ioredis:one").del("ioredis:two").exec(), /CROSSSLOT/);
assert.equal(await io.get("ioredis:one"), "theirs");

const clients = await Promise.all(addresses.map((address, index) =>
  createClient({ url: `redis://${address}`, RESP: 2 + (index % 2) }).connect()));
for (const [index, client] of clients.entries()) {
  const key = `node-redis:${index}`;
  const [added, fields] = await client.multi().hSet(key, "f", "1").hGetAll(key).exec();
  assert.deepEqual([added, { ...fields }], [1, { f: "1" }]);
  await client.watch(key);
  assert.deepEqual(await client.multi().hIncrBy(key, "f", 1).exec(), [2]);
  await client.watch(key);
  await client.hDel(key, "f");
  await assert.rejects(client.multi().hSet(key, "f", "3").exec(), WatchError);
}

// With no duration the library counts by MULTI, and otherwise by a script. Given node-redis, it sends a plain pipeline instead.
const stores = addresses.map((address) => new Redis(`redis://${address}`));
const limiters = stores.map((storeClient) => new RateLimiterRedis({ storeClient, points: 10, duration: 0 }));
const attempts = await Promise.allSettled(limiters.flatMap((limiter) => Array.from({ length: 8 }, () => limiter.consume("ann"))));
assert.deepEqual(attempts.filter(({ reason }) => reason instanceof Error), []);
assert.equal(attempts.filter(({ status }) => status === "fulfilled").length, 10);
assert.equal((await limiters[0].get("ann")).consumedPoints, 24);
const blocker = new RateLimiterRedis({ storeClient: io, points: 1, duration: 60 });
await blocker.block("bob", 30);
assert.equal(Math.ceil((await blocker.get("bob")).msBeforeNext / 10_000), 3);

for (const client of [io, ioOther, cluster, ...stores]) client.disconnect();
for (const client of clients) client.destroy();
