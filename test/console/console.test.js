// Drives the console of a real local cluster in a real browser. scripts/test-monitoring runs it.
//
// TIDEMARK and CHROMIUM name the two programs. With SCREENSHOTS naming a folder, pictures are left there.
// The cluster takes 28 ports, from PORT up.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";

const { TIDEMARK, CHROMIUM, SCREENSHOTS, PORT = "22000" } = process.env;
const dir = mkdtempSync(join(tmpdir(), "console-"));
let cluster, browser, url;

before(async () => {
  cluster = spawn(TIDEMARK, ["dev", "--dir", dir, "--port", PORT], { stdio: ["ignore", "pipe", "inherit"] });
  for await (const line of createInterface({ input: cluster.stdout })) {
    if ((url = line.match(/^console: (.*)/)?.[1])) break;
  }
  assert.ok(url, "tidemark dev printed no console address");
  browser = await chromium.launch({ executablePath: CHROMIUM, args: ["--host-resolver-rules=MAP evil.test 127.0.0.1"] });
});

after(async () => {
  await browser?.close();
  if (cluster.kill()) await once(cluster, "exit");
  rmSync(dir, { recursive: true });
});

// open fails the test if the page throws, breaks its own security policy, or loads anything from elsewhere.
async function open(t, address, options = {}, prepare = () => {}) {
  const page = await browser.newPage({ viewport: { width: 1280, height: 900 }, ...options });
  const complaints = [];
  page.on("pageerror", (error) => complaints.push(error.message));
  page.on("console", (message) => message.text().includes("Content Security Policy") && complaints.push(message.text()));
  page.on("request", (request) => request.url().startsWith(address) || complaints.push(request.url()));
  t.after(async () => {
    await page.close();
    assert.deepEqual(complaints, []);
  });
  await prepare(page);
  await page.goto(address);
  return page;
}

const sees = (page, selector, text) => page.locator(selector, { hasText: text }).first().waitFor();
const fault = (...words) => execFileSync(TIDEMARK, ["fault", "--dir", dir, ...words]);
const picture = (page, name, options) => SCREENSHOTS && page.screenshot({ path: join(SCREENSHOTS, `${name}.png`), fullPage: true, ...options });
const linger = (page, ms) => SCREENSHOTS && page.waitForTimeout(ms); // to give the charts something to show

test("a newcomer cuts a region off, and watches the copies diverge and converge", async (t) => {
  const page = await open(t, url, { deviceScaleFactor: 1.5 });
  const press = (region, name) => page.locator(`.shop[data-region=${region}]`).getByRole("button", { name }).click();
  const shows = (region, thing, text) => sees(page, `.shop[data-region=${region}] [data-thing=${thing}] .copy`, new RegExp(`^${text}$`));
  const latest = (text) => sees(page, "#log li:first-child", text);

  await sees(page, "#verdict", "Healthy");
  await sees(page, "#summary", "9 of 9 nodes");
  await page.getByLabel("Send a little traffic").check();
  await sees(page, ".level.strong tr.write", /\d ms/);
  await shows("ap", "stock", "10");
  await press("us", "Add");
  await shows("ap", "cart", "1 teapot");
  await linger(page, 15_000);
  await picture(page, "healthy");

  await press("ap", "Cut off");
  await sees(page, ".shop.cut-off", "ap");
  await sees(page, "#map .stream.bad", /\d s/);
  await press("ap", "View");
  await press("eu", "Add");
  await latest("→ 1");
  await page.getByLabel("Region to send it to").selectOption("ap");
  await page.getByLabel("Token to carry").selectOption("eu");
  await page.getByRole("button", { name: "Send" }).click();
  await latest("BEHIND");
  await press("ap", "Add");
  await press("us", "Buy");
  await latest("→ [9 -1]");
  await press("ap", "Buy");
  await latest("NOQUORUM");
  await shows("ap", "cart", "1 teapot, 1 tray");
  await shows("us", "cart", "1 cup, 1 teapot");
  await shows("ap", "stock", "10");
  await sees(page, "#agreement", "Copies differ: views, cart, stock");
  await sees(page, "#problems", "behind");
  await sees(page, "#tasks", "ap catches up with us");
  await sees(page, "#shards tbody", "ap: no strong majority in reach");
  await picture(page, "cut");
  await picture(page, "console", { clip: { x: 0, y: 0, width: 1280, height: (await page.locator("#problems").boundingBox()).y - 4 } });

  await press("ap", "Heal");
  for (const region of ["us", "eu", "ap"]) {
    await shows(region, "cart", "1 cup, 1 teapot, 1 tray");
    await shows(region, "stock", "9");
    await shows(region, "views", "1");
  }
  await sees(page, "#agreement", "All copies agree");
  await sees(page, "#verdict", "Healthy");
});

test("what is stored is shown as text, never run", async (t) => {
  const page = await open(t, url);
  for (const [command, reply] of [["SET page <img>", "→ OK"], ["GET page", "→ <img>"]]) {
    await page.getByLabel("Level", { exact: true }).selectOption("STRONG");
    await page.getByLabel("Command").fill(command);
    await page.keyboard.press("Enter");
    await sees(page, "#log li:first-child", reply);
  }
  assert.equal(await page.locator("#log img").count(), 0);
});

test("the hottest key is shown as text, with each shard's leaders and where a slow request's time went", async (t) => {
  const page = await open(t, url);
  await page.getByLabel("Level", { exact: true }).selectOption("STRONG");
  // Each second lists only its slowest strong read, which could otherwise be that of the test before.
  await page.waitForTimeout(1500);
  await page.getByLabel("Command").fill(`MGET ${"<img/src=x>\u202e ".repeat(500)}`);
  await page.keyboard.press("Enter");
  await sees(page, "#hot-keys tbody tr:first-child", '"<img/src=x>\\u202e"');
  await sees(page, "#slow tbody", /MGET "<img.*strong log \d+ ms/);
  assert.equal(await page.locator("#top img").count(), 0);
  await sees(page, "#shards tbody tr:last-child", /^5us-\deu-\dap-\d\w\w-\d.*serving$/);
});

test("another site can neither cut a region, nor frame the page, nor pass for it", async (t) => {
  const site = createServer((_, reply) => reply.setHeader("Content-Type", "text/html").end(`<iframe src="${url}"></iframe>`)).listen(0, "127.0.0.1");
  await once(site, "listening");
  const page = await browser.newPage();
  t.after(() => page.close().then(() => site.close()));
  await page.goto(`http://127.0.0.1:${site.address().port}`);
  assert.equal(await page.frames()[1].locator("#verdict").count(), 0);

  const answered = page.waitForEvent("requestfailed"); // the browser hides the refusal too
  await page.evaluate((url) => fetch(`${url}/api/cut/ap`, { method: "POST", mode: "no-cors" }).catch(() => {}), url);
  await answered;
  assert.equal((await (await fetch(`${url}/api/cluster`)).json()).cuts, undefined);

  assert.equal((await page.goto(url.replace("127.0.0.1", "evil.test"))).status(), 421);
});

test("a node's own console has no sandbox, shows a dead node first, and admits when it is stale", async (t) => {
  const { nodes } = JSON.parse(readFileSync(join(dir, "cluster.json")));
  const page = await open(t, `http://${nodes[0].debug}`, { viewport: { width: 390, height: 800 } });
  await sees(page, "#summary", "9 of 9 nodes");
  assert.ok(await page.locator("#sandbox").isHidden());
  fault("kill", "eu-3");
  await sees(page, ".region[data-region=eu] tbody tr:first-child", /eu-3\s*no answer/);
  await picture(page, "phone");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  fault("kill", nodes[0].name);
  await sees(page, "#verdict", "No answer");
});

test("180 nodes fit on two screens, their shards on a third, and one of either can be found", async (t) => {
  const view = await (await fetch(`${url}/api/cluster`)).json();
  const model = view.nodes.find(({ state }) => state === "ready");
  const nodes = view.regions.flatMap(({ name: region }) => Array.from({ length: 60 }, (_, index) => ({ ...model, region, name: `${region}-${index + 1}` })));
  Object.assign(nodes.find(({ name }) => name === "ap-47"), { state: "down" });
  const { shards, top, tasks } = busyCluster();
  const page = await open(t, url, { colorScheme: "dark" }, async (page) => {
    await page.route("**/api/shards", (route) => route.fulfill({ json: shards }));
    await page.route("**/api/cluster", (route) =>
      route.fulfill({ json: { ...view, nodes, top, tasks, shards: shards.length, sandbox: false, at: Date.now() } }));
  });
  await sees(page, "#shards tbody tr:first-child", /^211.*none.*waits for ap-47/);
  await sees(page, "#tasks tbody tr:first-child", /Shards move.*about 21 min/);
  await sees(page, ".region[data-region=ap] tbody tr:first-child", "ap-47");
  assert.equal(await page.locator(".squares i").count(), 180);
  await picture(page, "large");
  const regions = await page.locator("#regions").boundingBox();
  assert.ok(regions.y + regions.height < 2 * 900);
  assert.ok((await page.evaluate(() => document.documentElement.scrollHeight)) < 3 * 900);
  await page.getByLabel("Find a node").fill("eu-5");
  assert.deepEqual(await page.locator("#regions tbody td:first-child").allTextContents(), ["eu-5"]);
  await page.getByLabel("Find a shard").fill("359");
  assert.deepEqual(await page.locator("#shards tbody td:first-child").allTextContents(), ["359"]);
  await page.setViewportSize({ width: 390, height: 800 });
  await picture(page, "large-phone");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
});

function busyCluster() {
  const times = (length, make) => Array.from({ length }, (_, index) => make(index));
  const shards = times(360, (shard) => {
    const [us, eu, ap] = ["us", "eu", "ap"].map((region) => `${region}-${1 + shard % 60}`);
    const moves = shard % 90 === 7 ? [`moving from ${us} to us-60`] : undefined;
    return { shard, rate: 9000 + shard, strong_leader: eu, regional_leaders: { us, eu, ap }, moves };
  });
  shards[211].regional_leaders.ap = "";
  shards[211].blockers = ["ap: waits for ap-47, ap-48"];
  const key = (index) => index === 2 ? `session:${"0f3a".repeat(250)}` : `listing:${48113 * (index + 1)}`;
  const load = (index) => ({ shard: 41 * index + 17, rate: 2.6e6 / (1 + 40 * index), share: 0.89 / (1 + 40 * index) });
  const slow = (index) => ({
    node: `ap-${40 + index}`, level: ["strong", "causal", "eventual"][index % 3], command: "HINCRBY", key: key(index), seconds_ago: index,
    error: index === 0 ? "NOQUORUM" : undefined, forwarded_by: index === 4 ? "ap-12" : undefined, forwarded_to: "ap-47", ms: 2000 / (index + 1),
    stages: [[["forwarded", "token", "disk", "strong log", "regional log"][index % 5], 1500], ["retry", 380], ["queue", 120]]
      .map(([stage, ms]) => ({ stage, ms: ms / (index + 1) })),
  });
  const top = { rate: 2.9e6, missing: [{ node: "ap-47", why: "no answer" }], keys: times(8, (index) => ({ ...load(index), key: key(index) })), shards: times(8, load), slow: times(8, slow) };
  const tasks = [
    { what: "Shards move", unit: "replicas", done: 31, left: 77, seconds_left: 1260 },
    { what: "ap catches up with us", unit: "ms", done: 0, left: 48_000, seconds_left: 0, stuck: true },
    ...times(30, (index) => ({ what: `us-${60 - index} copies shard ${7 + 11 * index} from us-8`, unit: "bytes", done: 3e9, left: 4e8 * index, seconds_left: 25 * index })),
  ];
  return { shards, top, tasks };
}
