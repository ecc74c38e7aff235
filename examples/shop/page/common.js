export const $ = (id) => document.getElementById(id);

// Strings among the children become text, and never markup.
export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

async function call(path, options) {
  const response = await fetch(path, options).catch(() => null);
  if (!response) throw new Error("This region's shop does not answer. Try another.");
  if (!response.ok) throw new Error(await response.text());
  return { text: await response.text(), partial: response.headers.has("Tidemark-Partial") };
}

const PARTIAL = "Your latest changes have not reached this region. They will show here when they do.";

// watch shows a view, and again when it changes. It asks one request at a time, so the page never goes backward.
let refresh;
export async function watch(path, show) {
  let shown;
  for (;;) {
    const acted = new Promise((resolve) => (refresh = resolve));
    try {
      const { text: view, partial } = await call(path);
      if (view !== shown) show(JSON.parse(view));
      shown = view;
      $("trouble").textContent = partial ? PARTIAL : "";
    } catch (error) {
      $("trouble").textContent = error.message;
    }
    setTimeout(refresh, 1000);
    await acted;
  }
}

// act makes a change, and reports whether that worked.
export async function act(method, path, options) {
  $("notice").textContent = "";
  try {
    await call(path, { method, ...options });
    return true;
  } catch (error) {
    $("notice").textContent = error.message;
    return false;
  } finally {
    refresh();
  }
}

export function chat(path, role) {
  const headers = {};
  const events = new EventSource(path);
  events.addEventListener("lostplace", () => $("messages").replaceChildren());
  events.onmessage = ({ data }) => {
    const { messages, token } = JSON.parse(data);
    headers["Tidemark-Token"] = token;
    const added = messages.map(({ ID, Fields }) =>
      element("li", { id: ID, className: Fields.from === role ? "mine" : "" }, Fields.text));
    // A message from across a cut can belong before those that are shown.
    const all = [...$("messages").children, ...added].sort((a, b) => a.id.localeCompare(b.id, "en", { numeric: true }));
    $("messages").replaceChildren(...all);
    $("messages").scrollTop = $("messages").scrollHeight;
  };
  $("say").onsubmit = async (event) => {
    event.preventDefault();
    const body = $("text").value;
    $("text").value = "";
    const sent = await act("POST", path, { body, headers });
    if (!sent) $("text").value ||= body;
  };
}

call("/sites").then(({ text: sites }) => {
  for (const site of JSON.parse(sites)) {
    const [name, origin] = site.split("=");
    const href = origin + location.pathname + location.search;
    $("sites").append(element("a", { href, ariaCurrent: origin === location.origin ? "true" : null }, name));
  }
});
