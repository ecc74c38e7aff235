// Runs connect-redis and Keyv with their defaults, and exits with an error if either misbehaves.
// Usage: node libraries.js URL
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import KeyvRedis from "@keyv/redis";
import { RedisStore } from "connect-redis";
import Keyv from "keyv";
import { createClient } from "redis";

const url = process.argv[2];
const hour = 3600_000;

async function untilGone(read) {
  while (await read()) await sleep(10); // the test ends a program that takes too long
}

const client = await createClient({ url }).connect();
const sessions = new RedisStore({ client });
const lasting = (ms) => ({ user: "ann", cookie: { expires: new Date(Date.now() + ms) } });
await sessions.set("kept", lasting(hour));
await sessions.set("touched", lasting(hour));
assert.equal((await sessions.get("touched")).user, "ann");
await sessions.touch("touched", lasting(900));
await untilGone(() => sessions.get("touched"));
assert.deepEqual(await sessions.ids(), ["kept"]);
await sessions.destroy("kept");
assert.equal(await sessions.length(), 0);
client.destroy();

const cache = new Keyv(new KeyvRedis(url));
cache.on("error", assert.ifError);
await cache.set("kept", { price: 7 }, hour);
await cache.set("deleted", 1);
await cache.set("brief", 2, 200);
// Keyv would hide an old value by itself, but it takes the server's word for this.
await untilGone(() => cache.store.has("keyv:brief"));
assert.equal(await cache.store.has("keyv:kept"), true);
assert.equal(await cache.delete("deleted"), true);
assert.deepEqual(await cache.get(["kept", "brief", "deleted"]), [{ price: 7 }, undefined, undefined]);
await cache.clear();
assert.equal(await cache.get("kept"), undefined);
await cache.disconnect();
