// The hottest keys and shards, and the slowest requests.

import { bar, count, duration, figure, find, html, setRows } from "./draw.js";

const stageMoods = {
  "regional log": "causal", "strong log": "strong", forwarded: "eventual",
  token: "warn", "other regions": "warn", disk: "bad", retry: "plain",
};

const shareCell = (share) => figure(bar([share, "causal"]), html("span", { class: "share" }, `${(100 * share).toFixed(1)}%`));

const keyRow = ({ key, shard, rate, share }) =>
  html("tr", {}, html("td", { class: "clipped", title: key }, html("code", {}, key)), figure(shard), figure(count(rate)), shareCell(share));

const shardRow = ({ shard, rate, share }) => html("tr", {}, html("td", {}, shard), figure(count(rate)), shareCell(share));

function requestCell({ command, key, shard, other_keys: others, user, error }) {
  const text = [command || "write", key, others && `and ${others} more`].filter(Boolean).join(" ");
  const title = [text, shard !== undefined && `shard ${shard}`, user && `user ${user}`].filter(Boolean).join("\n");
  return html("td", { class: "clipped", title }, error ? html("b", { class: "bad" }, `${error} `) : [], html("code", {}, text));
}

function stagesCell({ stages, ms: total, forwarded_to: target }) {
  const describe = ({ stage, ms }) => `${stage === "forwarded" ? `forwarded to ${target}` : stage} ${duration(ms)}`;
  return html("td", { title: stages.map(describe).join("\n") },
    bar(...stages.map(({ stage, ms }) => [ms / total, stageMoods[stage] ?? ""])),
    stages.filter(({ ms }) => ms >= total / 20).slice(0, 3).map((part) => html("span", { class: `stage ${stageMoods[part.stage] ?? ""}` }, describe(part))));
}

const slowRow = (slow) => html("tr", {},
  html("td", {}, html("span", { class: `tag ${slow.level}` }, slow.level)),
  requestCell(slow),
  html("td", {}, slow.node, slow.forwarded_by ? html("span", { class: "quiet" }, ` for ${slow.forwarded_by}`) : []),
  figure(`${Math.round(slow.seconds_ago)} s`),
  figure(duration(slow.ms)),
  stagesCell(slow));

export function showTop({ keyless, top: { rate, keys, shards, slow, missing } }) {
  find("#top").hidden = keyless;
  const orElse = (rows, remark) => rows.length > 0 ? "" : rate > 0 ? remark : "No requests.";
  setRows(find("#hot-keys tbody"), keys.map(keyRow), orElse(keys, "No key stands out."));
  setRows(find("#hot-shards tbody"), shards.map(shardRow), orElse(shards));
  setRows(find("#slow tbody"), slow.map(slowRow), orElse(slow, "No request was slow."));
  const leftOut = find("#left-out");
  leftOut.hidden = missing.length === 0;
  leftOut.textContent = `without ${missing.length === 1 ? missing[0].node : `${missing.length} nodes`}`;
  leftOut.title = missing.map(({ node, why }) => `${node}: ${why}`).join("\n");
}
