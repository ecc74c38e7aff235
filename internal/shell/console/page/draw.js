// Making elements, writing figures and polling. Text from the cluster is only ever set as text.

export const find = (selector, within = document) => within.querySelector(selector);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element[name] = value;
    else element.setAttribute(name, value);
  }
  element.append(...children.flat());
  return element;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export function setPill(pill, mood, text) {
  pill.className = `pill ${mood}`;
  if (pill.textContent !== text) pill.textContent = text; // or a screen reader would repeat it
}

// setRows fills a table's body, and ends it with a remark if there is one. It spares a body in which text is selected, so that a key can be copied.
export function setRows(body, rows, remark) {
  const selection = getSelection();
  if (!selection.isCollapsed && body.contains(selection.anchorNode)) return;
  body.replaceChildren(...rows);
  if (remark) body.append(html("tr", {}, html("td", { class: "quiet", colspan: body.parentNode.tHead.rows[0].cells.length }, remark)));
}

export const figure = (...content) => html("td", { class: "figure" }, ...content);

// bar draws parts side by side. Each is a share of the whole, and a class.
export function bar(...parts) {
  return html("span", { class: "bar", "aria-hidden": true }, parts.map(([share, mood]) => {
    const part = html("i", { class: mood });
    part.style.width = `${100 * share}%`;
    return part;
  }));
}

export function duration(ms) {
  if (ms >= 7_200_000) return `${(ms / 3_600_000).toFixed(1)} h`;
  if (ms >= 120_000) return `${Math.round(ms / 60_000)} min`;
  if (ms >= 1000) return `${(ms / 1000).toFixed(ms < 10_000 ? 1 : 0)} s`;
  return `${ms >= 10 || ms === 0 ? Math.round(ms) : ms.toFixed(ms < 1 ? 2 : 1)} ms`;
}

export const count = (many) => many >= 1e6 ? `${(many / 1e6).toFixed(1)}M` : many >= 10_000 ? `${Math.round(many / 1000)}k` : String(Number(many.toFixed(many < 10 ? 1 : 0)));

export function bytes(size) {
  const power = Math.min(4, Math.floor(Math.log2(size || 1) / 10));
  const scaled = size / 1024 ** power;
  return `${scaled.toFixed(power > 0 && scaled < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export const sum = (items, field) => items.reduce((total, item) => total + item[field], 0);

// The page's own address may hold a password, which fetch would refuse.
export const api = (path, options) => fetch(new URL(`api/${path}`, location.origin + location.pathname), options);

// repeat runs step for as long as the page is open, but not while it is hidden.
export async function repeat(pauseMs, step) {
  for (;;) {
    if (!document.hidden) await step();
    await new Promise((resolve) => setTimeout(resolve, pauseMs));
  }
}
