// A card for each region: a square for every node, and a table that scrolls.

import { bytes, count, find, html, sum } from "./draw.js";

// Worst first.
const states = {
  down: { mood: "bad", label: "no answer" },
  unready: { mood: "warn", label: "not ready" },
  local: { mood: "warn", label: "no strong" },
  ready: { mood: "good", label: "ready" },
};
const rank = (node) => Object.keys(states).indexOf(node.state);

const filter = find("#filter");
const cards = new Map(); // kept from one view to the next, and so is where each is scrolled to
let nodes = [];
filter.oninput = draw;

function newCard(region) {
  const headings = [["node"], ["state"], ["req/s"], ["CPU", "share of one core"], ["memory"], ["leads", "regional logs + strong logs"]];
  return html("div", { class: "card region", "data-region": region },
    html("h3", {}, region, html("small")),
    html("div", { class: "squares" }),
    html("div", { class: "scrolls", tabindex: 0 }, html("table", {},
      html("thead", {}, html("tr", {}, headings.map(([text, title = ""]) => html("th", { title }, text)))),
      html("tbody"))));
}

function square(node) {
  const select = () => {
    filter.value = filter.value === node.name ? "" : node.name;
    draw();
  };
  return html("i", { class: states[node.state].mood, title: `${node.name}: ${node.why || "ready"}`, onpointerdown: select });
}

function row(node) {
  const { mood, label } = states[node.state];
  const figures = [count(node.rate), `${Math.round(100 * node.cores)}%`, bytes(node.resident_bytes), `${node.regional_leads} + ${node.strong_leads}`];
  return html("tr", { title: node.why || `${bytes(node.stored_bytes)} stored, and ${bytes(node.free_bytes)} free on its disk` },
    html("td", {}, node.name),
    html("td", { class: `state ${mood}` }, label),
    figures.map((text) => html("td", {}, node.state === "down" ? "–" : text)));
}

function draw() {
  const exact = nodes.some(({ name }) => name === filter.value);
  const wanted = ({ name }) => exact ? name === filter.value : name.includes(filter.value);
  for (const [region, card] of cards) {
    const here = nodes.filter((node) => node.region === region);
    find("small", card).textContent = `${count(sum(here, "rate"))} requests/s · ${count(sum(here, "led_keys"))} keys · ${bytes(sum(here, "stored_bytes"))} stored · ${bytes(sum(here, "backlog_bytes"))} of backlog`;
    find(".squares", card).replaceChildren(...here.map(square));
    find("tbody", card).replaceChildren(...here.filter(wanted).sort((a, b) => rank(a) - rank(b)).map(row));
  }
}

export function showNodes(view) {
  for (const { name } of view.regions) {
    if (!cards.has(name)) cards.set(name, find("#regions").appendChild(newCard(name)));
  }
  nodes = view.nodes;
  draw();
}
