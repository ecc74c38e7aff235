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

export function duration(ms) {
  if (ms >= 120_000) return `${Math.round(ms / 60_000)} min`;
  if (ms >= 1000) return `${(ms / 1000).toFixed(ms < 10_000 ? 1 : 0)} s`;
  return `${ms >= 10 || ms === 0 ? Math.round(ms) : ms.toFixed(ms < 1 ? 2 : 1)} ms`;
}

export const count = (many) => many >= 10_000 ? `${Math.round(many / 1000)}k` : String(Number(many.toFixed(many < 10 ? 1 : 0)));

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
