// Sends each line of input through node-redis, and prints each reply as a line of JSON.
// Usage: node node_redis.js URL
import { createInterface } from "node:readline";
import { createClient } from "redis";

const client = createClient({ url: process.argv[2] });
client.on("error", () => {}); // it reconnects by itself
await client.connect();

for await (const line of createInterface({ input: process.stdin })) {
  try {
    console.log(JSON.stringify(await client.sendCommand(line.split(" "))));
  } catch (error) {
    console.log("error:" + JSON.stringify(error.message));
  }
}
client.destroy();
