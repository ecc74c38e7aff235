// The three regions, with an arrow for each stream of writes between them.

import { duration, find, svg } from "./draw.js";

const centres = [{ x: 58, y: 52 }, { x: 342, y: 52 }, { x: 200, y: 204 }];
const radius = 40;
const worryingLagMs = 2000;

function arrow(from, to, lagMs, cut) {
  const length = Math.hypot(to.x - from.x, to.y - from.y);
  const along = { x: (to.x - from.x) / length, y: (to.y - from.y) / length };
  const at = (forward, aside) => ({ x: from.x + along.x * forward + along.y * aside, y: from.y + along.y * forward - along.x * aside });
  const path = (...points) => "M" + points.map(({ x, y }) => `${x},${y}`).join("L");
  const tip = length - radius - 7;
  const label = at(length / 2, 20 + 16 * Math.abs(along.y));
  const mood = cut ? "bad" : lagMs === undefined ? "" : lagMs > worryingLagMs ? "warn" : "good";
  return svg("g", { class: `stream ${mood}` },
    svg("path", { class: cut ? "cut" : "", d: path(at(radius + 7, 7), at(tip, 7)) }),
    svg("path", { d: path(at(tip - 7, 11), at(tip, 7), at(tip - 7, 3)) }),
    svg("text", label, lagMs === undefined ? "?" : duration(lagMs)));
}

function circle(centre, name, nodes) {
  const serving = nodes.filter(({ state }) => state === "ready" || state === "local").length;
  const mood = nodes.every(({ state }) => state === "ready") ? "good" : serving > 0 ? "warn" : "bad";
  return svg("g", { class: `place ${mood}` },
    svg("circle", { cx: centre.x, cy: centre.y, r: radius }),
    svg("text", { x: centre.x, y: centre.y - 8, class: name.length > 6 ? "" : "name" }, name),
    svg("text", { x: centre.x, y: centre.y + 14, class: "serving" }, `${serving}/${nodes.length} up`));
}

export function showMap({ regions, nodes, cuts = [], dead_links: deadLinks = [] }) {
  find("#map").replaceChildren(...regions.flatMap((region, place) => [
    circle(centres[place], region.name, nodes.filter((node) => node.region === region.name)),
    ...regions.flatMap((origin, originPlace) => origin === region ? [] : arrow(
      centres[originPlace], centres[place], region.behind_ms[origin.name],
      [...cuts, ...deadLinks].some((link) => link.includes(origin.name) && link.includes(region.name)))),
  ]));
}
