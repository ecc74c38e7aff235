// Sends each line of input through the client that some code opens, and prints each reply as a line of JSON.
// Usage: node recipe.js CODE HOST PORT USERNAME PASSWORD [SPEND]
import { createInterface } from "node:readline";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster } from "redis";

const [code, host, port, username, password, spendCode] = process.argv.slice(2);
const names = { Cluster, Redis, createClient, createCluster, host, port: Number(port), username, password };
const client = new Function(...Object.keys(names), `return ${code}`)(...Object.values(names));
client.on("error", () => {}); // a command that fails says so itself
if (code.startsWith("create")) await client.connect();

// sendPipeline gives the last command's reply.
async function sendPipeline(commands) {
  const pipeline = code.startsWith("new") ? client.pipeline() : client.multi();
  for (const [name, ...rest] of commands) pipeline[name.toLowerCase()](...rest);
  if (code.startsWith("create")) return (await pipeline.execAsPipeline()).at(-1);
  const [error, reply] = (await pipeline.exec()).at(-1);
  if (error) throw error;
  return reply;
}

let finish;

// beginSpending reads a wallet, and leaves its write to finish. It uses the manual's code if it was given that.
async function beginSpending(key) {
  if (!spendCode) {
    await client.watch(key);
    const left = Number(await client.get(key)) - 30;
    finish = async () => (await client.multi().set(key, String(left)).exec()) !== null;
    return "OK";
  }
  let release;
  const released = new Promise((resolve) => (release = resolve));
  return new Promise((reached, reject) => {
    async function call(...words) {
      if (words.includes("ATOMIC")) {
        reached("OK");
        await released;
      }
      return client.call(...words);
    }
    const spending = new Function(`${spendCode}; return spend`)()({ call }, key, 30);
    spending.catch(reject);
    finish = () => {
      release();
      return spending;
    };
  });
}

async function send(words) {
  if (words[0] === "BEGIN") return beginSpending(words[1]);
  if (words[0] === "FINISH") return String(await finish());
  if (words[0] === "PIPELINE") return sendPipeline(words.slice(1).join(" ").split(";").map((command) => command.split(" ")));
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
