// Polls the cluster, and hands each view of it to the parts of the page.

import { api, count, find, html, repeat, setPill, sum } from "./draw.js";
import { showLatency } from "./latency.js";
import { showMap } from "./map.js";
import { showNodes } from "./nodes.js";
import { showSandbox } from "./sandbox.js";
import { showShards } from "./shards.js";
import { showTasks } from "./tasks.js";
import { showTop } from "./top.js";

let shownAt;

async function fetchJSON(path) {
  try {
    const response = await api(path, { signal: AbortSignal.timeout(5000) });
    return response.ok ? await response.json() : null;
  } catch {
    return null;
  }
}

function showVerdict({ nodes, shards, traffic, problems, warnings = [] }) {
  const answering = nodes.filter((node) => node.state !== "down").length;
  find("#summary").textContent = `${answering} of ${nodes.length} nodes · ${shards} shards · ${count(sum(traffic, "rate"))} requests/s`;
  if (problems.length === 0) setPill(find("#verdict"), "good", "Healthy");
  else setPill(find("#verdict"), "warn", problems.length === 1 ? "1 problem" : `${problems.length} problems`);
  find("#problems").hidden = problems.length + warnings.length === 0;
  const notices = [...problems, ...warnings.map(({ what, remedy }) => ({ what: `Warning: ${what}`, remedy }))];
  find("#problems ul").replaceChildren(...notices.map(({ what, remedy }) => html("li", {}, what, " ", html("span", { class: "quiet" }, remedy))));
}

repeat(500, async () => {
  const view = await fetchJSON("cluster");
  document.body.classList.toggle("stale", !view);
  if (!view) {
    shownAt = undefined;
    setPill(find("#verdict"), "bad", "No answer: these figures are old");
    return;
  }
  showMap(view);
  if (view.sandbox) showSandbox(view);
  if (view.at === shownAt) return;
  shownAt = view.at;
  showVerdict(view);
  showLatency(view);
  showNodes(view);
  showTasks(view);
  showTop(view);
  const shards = await fetchJSON("shards");
  if (shards) showShards(view, shards);
});
