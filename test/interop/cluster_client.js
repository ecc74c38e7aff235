// Sends each line of input through a Node cluster client, and prints each reply as a line of JSON.
// Usage: node cluster_client.js ioredis|node-redis HOST PORT primaries|replicas
import { createInterface } from "node:readline";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

const [library, host, port, readFrom] = process.argv.slice(2);
const replicas = readFrom === "replicas";

function ioredis() {
  const client = new Cluster([{ host, port: Number(port) }], { scaleReads: replicas ? "slave" : "master" });
  client.on("error", () => {}); // a command that fails says so itself
  return ([name, ...words]) => client.call(name.toLowerCase(), ...words);
}

async function nodeRedis() {
  const client = createCluster({ rootNodes: [{ url: `redis://${host}:${port}` }], useReplicas: replicas });
  client.on("error", () => {});
  await client.connect();
  return (words) => {
    const key = words[0] === "CAUSAL" ? words[3] : words[1];
    return client.sendCommand(key, words.includes("GET"), words);
  };
}

const send = library === "ioredis" ? ioredis() : await nodeRedis();

for await (const line of createInterface({ input: process.stdin })) {
  try {
    console.log(JSON.stringify(await send(line.split(" "))));
  } catch (error) {
    console.log("error:" + JSON.stringify(error.message));
  }
}
process.exit();
