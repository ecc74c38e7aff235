// The local cluster's playground: a shopper in each region, and that region's copy of what they share.

import { api, duration, find, html, repeat, setPill } from "./draw.js";

const longestLog = 50;
const stockUp = ["SET", "try:stock", "10"];
const goods = ["teapot", "cup", "tray"]; // one for each region's shopper

const number = (reply) => (reply === "(nil)" ? "0" : reply);
const cart = (reply) => [...reply.matchAll(/([^\s[\]]+) ([^\s[\]]+)/g)].map(([, item, many]) => `${many} ${item}`).join(", ") || "empty";

const things = [
  { name: "views", level: "EVENTUAL", read: "GET try:views", show: number, button: "View", write: () => "INCR try:views" },
  { name: "cart", level: "CAUSAL", read: "HGETALL try:cart", show: cart, button: "Add", write: (place) => `HINCRBY try:cart ${goods[place]} 1` },
  { name: "stock", level: "STRONG", read: "GET try:stock", show: number, button: "Buy", write: () => "INCREX try:stock BYINT -1 LBOUND 0" },
];

const lessons = {
  NOQUORUM: "Refused, and nothing changed: too few copies can be reached to be sure.",
  BEHIND: "Refused: the token names writes that have not reached this region.",
  UNKNOWN: "In doubt: it may yet take effect.",
};

let regions;
const tokens = {}; // each shopper's; several, if requests overlapped

async function post(path, body) {
  const response = await api(path, { method: "POST", body: JSON.stringify(body) });
  if (!response.ok) throw new Error(await response.text());
  return response;
}

// send runs requests at the same time. If the console cannot be reached, each has that as its error.
async function send(requests) {
  try {
    return await (await post("requests", requests.map((request) => ({ token: "-", ...request })))).json();
  } catch (error) {
    return requests.map(() => ({ error: error.message, ms: 0 }));
  }
}

// attempt sends one request with a shopper's token, or with none, and logs it.
async function attempt(region, level, command, shopper) {
  const result = html("span", { class: "result quiet" }, "waiting…"), time = html("span", { class: "quiet" });
  const log = find("#log");
  log.prepend(html("li", {}, html("b", {}, region), html("span", { class: `tag ${level.toLowerCase()}` }, level), html("code", {}, command), result, time));
  log.children[longestLog]?.remove();

  const carried = tokens[shopper]?.slice(-16) ?? [];
  const [{ reply, token, error, ms }] = await send([{ region, level, token: carried.join() || "-", words: command.trim().split(/\s+/) }]);
  if (token && shopper === region) tokens[region] = [...tokens[region].filter((held) => !carried.includes(held)), token];
  const kind = error?.split(" ")[0];
  result.className = error ? "result bad" : "result";
  result.textContent = lessons[kind] ? `${kind} · ${lessons[kind]}` : error ?? `→ ${reply}`;
  result.title = error ?? `new token: ${token}`;
  time.textContent = duration(ms);
}

function shop(region, place) {
  const toggle = ({ target }) => post(target.closest(".cut-off") ? "heal" : `cut/${region}`);
  const button = (text, level, command) => html("button", { title: `${level} ${command}`, onclick: () => attempt(region, level, command, region) }, text);
  return html("div", { class: "card shop", "data-region": region },
    html("h3", {}, region, html("small"), html("button", { class: "toggle", onclick: toggle })),
    things.map((thing) => html("div", { class: "thing", "data-thing": thing.name },
      html("span", { class: `tag ${thing.level.toLowerCase()}` }, thing.level),
      html("span", { class: "quiet" }, thing.name),
      html("b", { class: "copy" }),
      thing.name === "stock" ? button("Restock", thing.level, stockUp.join(" ")) : [],
      button(thing.button, thing.level, thing.write(place)))));
}

// compareCopies reads eventually, which is to say from each region's own copy as it stands.
async function compareCopies() {
  const outcomes = await send(things.flatMap((thing) => regions.map((region) => ({ region, level: "EVENTUAL", words: thing.read.split(" ") }))));
  const differing = things.filter((thing, index) => {
    const copies = outcomes.slice(index * regions.length, (index + 1) * regions.length).map(({ reply, error }) => (error ? "?" : thing.show(reply)));
    document.querySelectorAll(`[data-thing=${thing.name}]`).forEach((row, place) => {
      find(".copy", row).textContent = copies[place];
      row.classList.toggle("differs", copies.filter((copy) => copy === copies[place]).length === 1);
    });
    return new Set(copies).size > 1;
  });
  if (outcomes.some(({ error }) => error)) setPill(find("#agreement"), "bad", "Some copies cannot be read");
  else if (differing.length > 0) setPill(find("#agreement"), "warn", `Copies differ: ${differing.map(({ name }) => name).join(", ")}`);
  else setPill(find("#agreement"), "good", "All copies agree");
}

async function trickle() {
  if (!find("#trickle input").checked) return;
  await send(regions.flatMap((region) => things.flatMap(({ level }) =>
    ["GET", "INCR"].map((verb) => ({ region, level, words: ["TIMEOUT", "500", verb, `try:traffic:${level}:${region}`] })))));
}

function open() {
  find("#sandbox").hidden = find("#trickle").hidden = false;
  find("#shops").append(...regions.map(shop));
  const form = find("#command"), { level, words, region, token } = form.elements;
  for (const name of regions) {
    tokens[name] = [];
    region.append(html("option", { value: name }, `in ${name}`));
    token.append(html("option", { value: name }, `with the ${name} shopper’s token`));
  }
  form.onsubmit = (event) => {
    event.preventDefault();
    attempt(region.value, level.value, words.value, token.value);
  };
  send([{ region: regions[0], level: "STRONG", words: [...stockUp, "NX"] }]);
  repeat(300, compareCopies);
  repeat(200, trickle);
}

export function showSandbox({ regions: described, cuts = [] }) {
  if (!regions) {
    regions = described.map(({ name }) => name);
    open();
  }
  for (const card of document.querySelectorAll(".shop")) {
    const cutOff = cuts.filter((link) => link.includes(card.dataset.region)).length === regions.length - 1;
    card.classList.toggle("cut-off", cutOff);
    find("small", card).textContent = cutOff ? "is cut off" : "";
    find(".toggle", card).textContent = cutOff ? "Heal" : "Cut off";
  }
}
