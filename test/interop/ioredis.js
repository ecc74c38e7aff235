// Sends each line of input through ioredis, and prints each reply as a line of JSON.
// Usage: node ioredis.js HOST PORT 2|3|cluster, or node ioredis.js URL for a client that reconnects
import { createInterface } from "node:readline";
import { Cluster, Redis } from "ioredis";

function open(hostOrURL, port, mode) {
  if (port === undefined) {
    return new Redis(hostOrURL).on("error", () => {});
  }
  const address = { host: hostOrURL, port: Number(port) };
  const client =
    mode === "cluster"
      ? new Cluster([address])
      : new Redis({ ...address, protocol: Number(mode), connectionName: "interop" });
  return client.on("error", (error) => {
    console.error(error);
    process.exit(1);
  });
}

const redis = open(...process.argv.slice(2));

for await (const line of createInterface({ input: process.stdin })) {
  try {
    console.log(JSON.stringify(await redis.call(...line.split(" "))));
  } catch (error) {
    console.log("error:" + JSON.stringify(error.message));
  }
}
redis.disconnect();
