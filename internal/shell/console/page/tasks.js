// Moves and catching up, with the time left.

import { bar, bytes, count, duration, figure, find, html, setRows } from "./draw.js";

const amount = (many, unit) => unit === "bytes" ? bytes(many) : unit === "ms" ? `${duration(many)} of writes` : `${count(many)} ${unit}`;

function timeLeft({ seconds_left: seconds, stuck }) {
  if (stuck) return html("span", { class: "warn" }, "not gaining");
  if (seconds === 0) return html("span", { class: "quiet" }, "not known yet");
  return `about ${seconds < 120 ? `${Math.ceil(seconds)} s` : duration(1000 * seconds)}`;
}

function row(task) {
  const { what, done, left, unit } = task, share = done / (done + left);
  return html("tr", {},
    html("td", {}, what),
    html("td", {}, left > 0 ? [bar([share, "good"]), `${Math.floor(100 * share)}%`] : `${amount(done, unit)} so far`),
    figure(left > 0 ? amount(left, unit) : "–"),
    figure(timeLeft(task)));
}

export function showTasks({ tasks }) {
  find("#tasks").hidden = !tasks?.length;
  find("#tasks .pill").textContent = `${tasks?.length ?? 0} under way`;
  setRows(find("#tasks tbody"), (tasks ?? []).map(row));
}
