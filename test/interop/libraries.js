// Runs connect-redis and Keyv through all their methods, and exits with an error if either misbehaves.
// Usage: node libraries.js URL KEYV-RECIPE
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

const many = Array.from({ length: 1001 }, (_, number) => `many${number}`);
async function inBatches(items, act) {
  for (let at = 0; at < items.length; at += 100) await Promise.all(items.slice(at, at + 100).map(act));
}

await inBatches(many, (id) => sessions.set(`{s}${id}`, lasting(hour)));
assert.equal((await sessions.ids()).length, 1001);
assert.equal((await sessions.all()).length, 1001);
await sessions.clear();
assert.equal(await sessions.length(), 0);
client.destroy();

const openKeyv = new Function("Keyv", "KeyvRedis", "url", `${process.argv[3]} return keyv;`).bind(null, Keyv, KeyvRedis);
const cache = openKeyv(url);
const errors = [];
cache.on("error", (error) => errors.push(error));
await cache.set("kept", { price: 7 }, hour);
await cache.set("deleted", 1);
await cache.set("brief", 2, 200);
// Keyv would hide an old value by itself, but it takes the server's word for this.
await untilGone(() => cache.store.has("keyv:brief"));
assert.equal(await cache.store.has("keyv:kept"), true);
assert.equal(await cache.delete("deleted"), true);
assert.deepEqual(await cache.get(["kept", "brief", "deleted"]), [{ price: 7 }, undefined, undefined]);
assert.deepEqual([await cache.has("kept"), await cache.has("deleted")], [true, false]);
assert.deepEqual((await cache.getRaw("kept")).value, { price: 7 });
assert.deepEqual((await cache.getManyRaw(["kept"]))[0].value, { price: 7 });

const keys = many.map((name) => `{k}${name}`);
await inBatches(keys, (key) => cache.set(key, 1));
const listed = async () => {
  const found = new Set();
  for await (const [key] of cache.iterator()) found.add(key);
  return found.size;
};
assert.equal(await listed(), keys.length + 1);
// A key goes between the scan that lists it and the read of its value.
const readValues = cache.store.mget.bind(cache.store);
cache.store.mget = async (names) => {
  await (await cache.store.getClient()).unlink(names[0]);
  return readValues(names);
};
await cache.clear();
cache.store.mget = readValues;
assert.equal(await listed(), 0);
for (const key of keys) await cache.set(key, "again");
await cache.clear();
assert.equal(await listed(), 0);
assert.equal(await cache.get("kept"), undefined);
assert.deepEqual(errors, []);

await cache.set("kept", "old");
assert.equal((await cache.getMany([...keys, "kept"])).indexOf("old"), keys.length);
for (const [has, remove] of [["has", "delete"], ["hasMany", "deleteMany"]]) {
  assert.deepEqual(await cache.setMany([{ key: "a", value: 1 }, { key: "b", value: 2, ttl: hour }]), [true, true]);
  assert.deepEqual(await cache.get(["a", "b"]), [1, 2]);
  assert.deepEqual(await cache[has](["a", "deleted", "b"]), [true, false, true]);
  assert.equal(await cache[remove](["a", "b"]), true);
  assert.deepEqual(await cache.get(["a", "b", "kept"]), [undefined, undefined, "old"]);
}

// After this the node refuses every command on the connection, and no method may hide that.
await assert.rejects((await cache.store.getClient()).sendCommand(["SELECT", "1"]));
const calls = {
  get: ["a"], getRaw: ["a"], has: ["a"], set: ["a", 1], delete: ["a"], clear: [],
  getMany: [["a"]], getManyRaw: [["a"]], hasMany: [["a"]], setMany: [[{ key: "a", value: 1 }]], deleteMany: [["a"]],
};
for (const [method, words] of Object.entries(calls)) await assert.rejects(cache[method](...words), /not run/, method);
await cache.disconnect();

const strong = openKeyv(url.replace("//", "//default+strong:any@"));
await assert.rejects(strong.clear(), /LEVEL/);
await strong.disconnect();
