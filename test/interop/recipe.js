// Sends each line of input through the client that some code opens, and prints each reply as a line of JSON.
// Usage: node recipe.js CODE HOST PORT USERNAME PASSWORD
import { createInterface } from "node:readline";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster } from "redis";

const [code, host, port, username, password] = process.argv.slice(2);
const names = { Cluster, Redis, createClient, createCluster, host, port: Number(port), username, password };
const client = new Function(...Object.keys(names), `return ${code}`)(...Object.values(names));
client.on("error", () => {}); // a command that fails says so itself
if (code.startsWith("create")) await client.connect();

async function send(words) {
  if (code.startsWith("new")) return client.call(words[0].toLowerCase(), ...words.slice(1));
  if (code.startsWith("createClient")) return client.sendCommand(words);
  const key = words[words[0] === "CAUSAL" ? 3 : 1];
  try {
    return await client.sendCommand(key, false, words);
  } catch (error) {
    if (/^(NOQUORUM|BEHIND|OVERLOADED)/.test(error.message)) await client.exists(key); // as the manual says
    throw error;
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  try {
    console.log(JSON.stringify(await send(line.split(" "))));
  } catch (error) {
    console.log("error:" + JSON.stringify(error.message));
  }
}
process.exit();
