// Each shard's leaders, and whatever holds it up.

import { count, figure, find, html, setRows } from "./draw.js";

const mostRows = 100;
const filter = find("#shards input");
let regions = [], shards = [];
filter.oninput = draw;

const leadersOf = (shard) => [...regions.map((region) => shard.regional_leaders?.[region]), shard.strong_leader];
const hasLeaders = (shard) => leadersOf(shard).every(Boolean);
const rank = (shard) => !hasLeaders(shard) ? 0 : shard.blockers ? 1 : shard.moves ? 2 : 3;

function row(shard) {
  const { blockers = hasLeaders(shard) ? [] : ["lacks a leader"], moves = [] } = shard;
  return html("tr", {},
    html("td", {}, shard.shard),
    leadersOf(shard).map((leader) => html("td", { class: leader ? "" : "bad" }, leader || "none")),
    figure(count(shard.rate)),
    html("td", { class: blockers.length > 0 ? "bad" : moves.length > 0 ? "" : "quiet" }, [...blockers, ...moves].join(" · ") || "serving"));
}

function draw() {
  const sought = filter.value.trim();
  const exact = shards.filter((shard) => sought && (String(shard.shard) === sought || leadersOf(shard).includes(sought)));
  const found = exact.length > 0 ? exact : shards.filter((shard) => [leadersOf(shard), shard.blockers, shard.moves].join(" ").includes(sought));
  const remark = found.length > mostRows ? `and ${found.length - mostRows} more` : found.length === 0 ? "No such shard." : "";
  setRows(find("#shards tbody"), found.slice(0, mostRows).map(row), remark);
}

export function showShards(view, latest) {
  regions = view.regions.map(({ name }) => name);
  shards = latest.sort((a, b) => rank(a) - rank(b) || a.shard - b.shard);
  find("#shards thead tr").replaceChildren(
    html("th", {}, "shard"),
    ...[...regions, "strong"].map((log) => html("th", {}, `${log} leader`)),
    html("th", { class: "figure" }, "req/s"),
    html("th", {}, "state"));
  draw();
}
