// A panel for each level: its rate and latency now, and a chart of the last two minutes.

import { count, duration, find, html, sum, svg } from "./draw.js";

const longestSpanMs = 120_000, shortestSpanMs = 20_000;
const plot = { left: 42, right: 250, top: 4, bottom: 112 };
const history = [];

const scope = find("#scope");
scope.onchange = draw;

function trafficOf(view, level) {
  const source = view.regions.find(({ name }) => name === scope.value) ?? view;
  return source.traffic.filter((row) => row.level === level);
}

// All three charts share one logarithmic scale, so that the levels can be compared.
function height(ms) {
  const share = (Math.log10(ms) + 1.3) / 4.7;
  return plot.bottom - Math.min(1, Math.max(0, share)) * (plot.bottom - plot.top);
}

const spanMs = () => Math.max(shortestSpanMs, history.at(-1).at - history[0].at);

function line(level, kind) {
  const now = history.at(-1).at, span = spanMs();
  let path = "", joined = false;
  for (const view of history) {
    const row = trafficOf(view, level).find((row) => row.kind === kind);
    const x = plot.right - ((now - view.at) / span) * (plot.right - plot.left);
    if (row.rate > 0) path += `${joined ? "L" : "M"}${x},${height(row.p99_ms)}h0`;
    joined = row.rate > 0;
  }
  return svg("path", { class: `line ${kind}`, d: path });
}

function chart(level) {
  const rules = [[0.1, "0.1 ms"], [1, "1 ms"], [10, "10 ms"], [100, "100 ms"], [1000, "1 s"]].flatMap(([ms, label]) => [
    svg("path", { class: "rule", d: `M${plot.left},${height(ms)}H${plot.right}` }),
    svg("text", { x: plot.left - 5, y: height(ms) }, label),
  ]);
  return svg("svg", { viewBox: "0 0 252 126", role: "img", "aria-label": `99th percentile of ${level} requests` },
    rules, line(level, "read"), line(level, "write"),
    svg("text", { x: plot.right, y: 119 }, `p99 over the last ${Math.round(spanMs() / 1000)} s`));
}

function panel(level) {
  const rows = trafficOf(history.at(-1), level), failed = sum(rows, "failed_rate");
  const cells = (tag, ...texts) => texts.map((text) => html(tag, {}, text));
  return html("div", { class: `level ${level}` },
    html("h3", {}, level, failed > 0 ? html("span", { class: "pill bad" }, `${count(failed)} failed/s`) : []),
    html("table", {},
      html("tr", {}, cells("th", "", "req/s", "p50", "p99")),
      rows.map(({ kind, rate, p50_ms, p99_ms }) => html("tr", { class: kind },
        html("td", {}, html("i", { class: `key ${kind}` }), `${kind}s`),
        rate > 0 ? cells("td", count(rate), duration(p50_ms), duration(p99_ms)) : cells("td", "0", "–", "–")))),
    chart(level));
}

function draw() {
  find("#levels").replaceChildren(...["eventual", "causal", "strong"].map(panel));
}

export function showLatency({ at, regions, traffic }) {
  if (history.length === 0) scope.append(...regions.map(({ name }) => html("option", {}, name)));
  history.push({ at, regions, traffic });
  while (at - history[0].at > longestSpanMs) history.shift();
  draw();
}
