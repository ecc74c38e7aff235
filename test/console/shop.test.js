// Drives examples/shop in a real browser, started as its README says. scripts/test-monitoring runs it.
//
// CHROMIUM names the browser. With SCREENSHOTS naming a folder, pictures are left there. It takes 20 ports, from PORT up.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { on, once } from "node:events";
import { existsSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const { CHROMIUM, SCREENSHOTS, PORT = "22030" } = process.env;
const [us, eu, ap] = [0, 1, 2].map((index) => `http://127.0.0.1:${Number(PORT) + index}`);
process.chdir(fileURLToPath(new URL("../..", import.meta.url)));
const processes = new Map(); // by address
let shop, browser, dir;

before(async () => {
  shop = spawn("bash", ["-c", "exec examples/shop/run 2>&1"], { env: { ...process.env, PORT } });
  const lines = createInterface({ input: shop.stdout }).on("line", console.error);
  const ended = new AbortController();
  lines.on("close", () => ended.abort());
  for await (const [line] of on(lines, "line", { signal: ended.signal })) {
    dir ??= line.match(/fault --dir (.*) cut ap$/)?.[1];
    const open = line.match(/open at (.*) \(process (\d+)\)/);
    if (open) processes.set(open[1], Number(open[2]));
    if (processes.size === 3) break;
  }
  browser = await chromium.launch({ executablePath: CHROMIUM });
});

after(async () => {
  await browser?.close();
  if (shop.kill()) await once(shop, "close");
  assert.ok(!existsSync(dir), "the cluster's data was left behind");
});

// person is a browser with cookies of its own. The test fails if a page throws, or breaks its security policy.
async function person(t) {
  const context = await browser.newContext({ viewport: { width: 1150, height: 760 } });
  context.setDefaultTimeout(60_000);
  const complaints = [];
  context.on("weberror", (error) => complaints.push(error.error().message));
  context.on("console", (message) => message.text().includes("Content Security Policy") && complaints.push(message.text()));
  t.after(async () => {
    await context.close();
    assert.deepEqual(complaints, []);
  });
  return context;
}

async function visit(context, address) {
  const page = await context.newPage();
  await page.goto(address);
  return page;
}

async function travel(page, region) {
  await page.bringToFront();
  await page.getByRole("link", { name: region, exact: true }).click();
  await sees(page, "#sites [aria-current]", region);
}

async function say(page, text) {
  await page.bringToFront();
  await page.getByLabel("Message").fill(text);
  await page.getByRole("button", { name: "Send" }).click();
  await sees(page, "#messages .mine", text);
}

// press clicks a button, and returns the response to the change that it asks for.
async function press(page, selector) {
  await page.bringToFront();
  const response = page.waitForResponse((response) => response.request().method() !== "GET");
  await page.locator(selector).click();
  return response;
}

// shows waits until the texts of all that a selector matches are exactly these.
async function shows(page, selector, ...texts) {
  const deadline = Date.now() + 60_000;
  const found = () => page.locator(selector).allTextContents();
  while (JSON.stringify(await found()) !== JSON.stringify(texts) && Date.now() < deadline) await page.waitForTimeout(50);
  assert.deepEqual(await found(), texts);
}

const add = async (page, product) => assert.equal((await press(page, `#${product} button`)).status(), 200);
const sees = (page, selector, text) => page.locator(selector, { hasText: text }).first().waitFor();
const fault = (...words) => execFileSync("bin/tidemark", ["fault", "--dir", dir, ...words]);
const picture = (page, name) => SCREENSHOTS && page.screenshot({ path: join(SCREENSHOTS, `${name}.png`), fullPage: true });

test("a buyer shops and chats through a cut, and checks out after the heal", async (t) => {
  const ann = await person(t);
  const buyer = await visit(ann, us);
  await add(buyer, "teapot");
  await add(buyer, "vase");
  await travel(buyer, "ap");
  await shows(buyer, "#cart span", "1 × teapot", "1 × vase");
  const seller = await visit(ann, `${eu}/inbox`);
  const talk = ["Does the teapot drip?", "Never.", "Do the cups match?", "It ships today.", "They do."];
  await say(buyer, talk[0]);
  await seller.locator("#chats a").click();
  await shows(seller, "#messages li", talk[0]);
  await say(seller, talk[1]);
  await shows(buyer, "#messages li", talk[0], talk[1]);

  fault("cut", "ap");
  await add(buyer, "cup");
  await add(buyer, "cup");
  await press(buyer, "[aria-label='Remove one vase']");
  await shows(buyer, "#cart span", "2 × cup", "1 × teapot");
  await say(buyer, talk[2]);
  await say(seller, talk[3]);
  await press(buyer, "#checkout");
  await sees(buyer, "#notice", "cannot reach the others");
  await shows(seller, "#messages li", talk[0], talk[1], talk[3]);
  await picture(buyer, "shop-cut");

  // The other side goes on selling, and shows her an old cart only with a warning.
  const bob = await visit(await person(t), eu);
  await add(bob, "teapot");
  await press(bob, "#checkout");
  await sees(bob, "#orders", "Paid $42.00");
  await travel(buyer, "us");
  await sees(buyer, "#trouble", "have not reached this region");
  await shows(buyer, "#cart span", "1 × teapot", "1 × vase");
  await sees(buyer, "#trouble", "They will show here");
  await press(buyer, "#checkout");
  await sees(buyer, "#notice", "must wait until your latest changes");
  await picture(buyer, "shop-behind");

  fault("heal");
  await shows(buyer, "#cart span", "2 × cup", "1 × teapot");
  await shows(buyer, "#trouble", "");
  await shows(seller, "#messages li", ...talk.slice(0, 4));
  await say(seller, talk[4]);
  await shows(buyer, "#messages li", ...talk);
  await buyer.locator("#checkout").dblclick();
  await sees(buyer, "#orders", "Paid $60.00");
  await travel(buyer, "ap");
  await shows(buyer, "#orders li", "Paid $60.002 × cup, 1 × teapot");
  await shows(buyer, "#cart span");
  await shows(buyer, "#cup small, #teapot small", "$9.00 · 3 left", "$42.00 · 3 left");
  await add(buyer, "vase");
  await shows(buyer, "#cart span", "1 × vase");
  await picture(buyer, "shop");
  await picture(seller, "shop-seller");
});

test("a declined card leaves the cart and the stock as they were", async (t) => {
  const page = await visit(await person(t), eu);
  for (let count = 0; count < 5; count++) await add(page, "lamp");
  await press(page, "#checkout");
  await sees(page, "#notice", "Card declined");
  await shows(page, "#cart span", "5 × lamp");
  await sees(page, "#lamp", "5 left");
});

test("what users write stays text, and fits a phone", async (t) => {
  const context = await person(t);
  await context.addCookies([{ name: "buyer", value: "<img>/?#:", url: us }]);
  const buyer = await visit(context, us);
  await buyer.setViewportSize({ width: 390, height: 800 });
  const texts = [`<img src=x> &amp; ${"éw".repeat(30)}`, "one\n\nid: 0\ndata: two"];
  await say(buyer, texts[0]);
  await context.request.post(`${us}/buyer/chat`, { data: texts[1] });
  assert.equal((await context.request.post(`${us}/buyer/chat`, { data: "x".repeat(2001) })).status(), 422);
  assert.equal((await context.request.post(`${us}/buyer/cart/<img>`)).status(), 422);
  const seller = await visit(context, `${ap}/inbox`);
  await seller.getByRole("link", { name: "Buyer <img>/" }).click();
  for (const page of [buyer, seller]) {
    await shows(page, "#messages li", ...texts);
    assert.equal(await page.locator("section img").count(), 0);
  }
  assert.equal(await buyer.evaluate(() => document.documentElement.scrollWidth), 390);
  await picture(buyer, "shop-phone");
});

test("a token from an earlier run is dropped", async (t) => {
  const context = await person(t);
  await context.addCookies([{ name: "buyer-token-stale", value: "1", url: us }]);
  const page = await visit(context, us);
  await add(page, "cup");
  await shows(page, "#cart span", "1 × cup");
  await say(page, "Hello again");
});

test("the stock refuses weaker writes", () => {
  const reply = execFileSync("redis-cli", ["-p", `${Number(PORT) + 10}`, "DECR", "{shop}stock:lamp"], { encoding: "utf8" });
  assert.match(reply, /^LEVEL /);
});

test("a chat that reconnects in another region goes on from its last event", async () => {
  const Cookie = "buyer=cy";
  const headers = { Cookie };
  for (const [site, body] of [[us, "one"], [ap, "two"]]) {
    await fetch(`${site}/buyer/chat`, { method: "POST", headers: { Cookie }, body });
    let event = "";
    for await (const chunk of (await fetch(`${site}/buyer/chat`, { headers })).body) {
      event += Buffer.from(chunk);
      if (event.endsWith("\n\n")) break;
    }
    const [, id, data] = event.match(/^id: (.*)\ndata: (.*)/);
    assert.deepEqual(JSON.parse(data).messages.map((message) => message.Fields.text), [body]);
    headers["Last-Event-ID"] = id;
  }
});

// This comes last, since us has no shop afterwards. The tests in examples/shop crash at every step.
test("another region finishes the order of a shop that is killed", async (t) => {
  const page = await visit(await person(t), us);
  await add(page, "lamp");
  await add(page, "vase");
  fault("lag", "us-1", "200ms");
  await page.locator("#checkout").click();
  const lamps = async () => (await (await fetch(`${eu}/buyer/view`)).json()).stock["{shop}stock:lamp"];
  for (const deadline = Date.now() + 60_000; (await lamps()) === "5"; ) assert.ok(Date.now() < deadline);
  process.kill(processes.get(us), "SIGKILL");
  fault("heal");
  await sees(page, "#trouble", "does not answer");
  await travel(page, "eu");

  // The stock went with the order, and the kill nearly always comes before that is finished.
  await shows(page, "#orders li", "Paid $148.001 × lamp, 1 × vase");
  await shows(page, "#cart span");
  for (const product of ["#lamp", "#vase"]) await sees(page, product, "4 left");
});
