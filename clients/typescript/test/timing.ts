// Times the client against ioredis sending the same commands. Usage: node timing.js HOST:PORT
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { Redis } from "ioredis";
import { Client } from "@quayside/tidemark";

const KEYS = 1000;
const address = process.argv[2] ?? "";
const client = await Client.connect({ addresses: [address] });
const bare = new Redis(`redis://${address}`, { protocol: 2 });

interface User {
  get(key: string): Promise<unknown>;
  set(key: string, value: string): Promise<unknown>;
}

class BareUser implements User {
  private token = "-";
  get = (key: string) => this.send("GET", key);
  set = (key: string, value: string) => this.send("ONCE", randomUUID(), "SET", key, value);

  private async send(...words: string[]): Promise<unknown> {
    const [reply, token] = (await bare.call("CAUSAL", this.token, ...words)) as [unknown, string];
    this.token = token;
    return reply;
  }
}

const prefix = randomUUID();
const valueOf = (key: string) => key.padEnd(100);

async function work(user: User, writes: boolean, until: number): Promise<number> {
  let calls = 0;
  for (; performance.now() < until; calls++) {
    const key = `${prefix}:${Math.floor(KEYS ** Math.random())}`;
    if (writes) await user.set(key, valueOf(key));
    else assert.equal(await user.get(key), valueOf(key));
  }
  return calls;
}

async function measure(newUser: () => User, writes: boolean, users: number, lengthMs: number): Promise<string> {
  const before = process.cpuUsage();
  const until = performance.now() + lengthMs;
  const counts = await Promise.all(Array.from({ length: users }, () => work(newUser(), writes, until)));
  const calls = counts.reduce((sum, count) => sum + count);
  const { user, system } = process.cpuUsage(before);
  return `${Math.round((calls * 1000) / lengthMs)}/s, ${((user + system) / calls).toFixed(1)} us of CPU`;
}

const keys = Array.from({ length: KEYS }, (_, index) => `${prefix}:${index}`);
await Promise.all(keys.map((key) => client.session().causal.set(key, valueOf(key))));
for (const [writes, users] of [[false, 1], [false, 64], [true, 64]] as const) {
  const figures = [];
  for (const newUser of [() => new BareUser(), () => client.session().causal]) {
    await measure(newUser, writes, users, 500);
    figures.push(await measure(newUser, writes, users, 1500));
  }
  console.log(`${writes ? "SET" : "GET"} x${users}: bare ${figures[0]}; client ${figures[1]}`);
}
client.close();
bare.disconnect();
