import { $, act, chat, element, watch } from "./common.js";

const money = (cents) => (cents / 100).toLocaleString("en-US", { style: "currency", currency: "USD" });
const total = (items) => money(items.reduce((sum, item) => sum + item.Cents, 0));
const describe = (items) => items.map((item) => `${item.Lines.length} × ${item.Product}`).join(", ");

function productCard(name, cents, left = 0) {
  return element("li", { id: name },
    element("img", { src: `/page/products.svg#${name}`, alt: "" }),
    element("div", {}, element("h2", {}, name), element("small", {}, `${money(cents)} · ${left} left`)),
    element("button", { onclick: () => act("POST", `/buyer/cart/${name}`) }, "Add to cart"));
}

function cartRow(item) {
  const onclick = () => act("DELETE", `/buyer/cart/${item.Lines[0]}`);
  return element("li", {}, element("span", {}, describe([item])), money(item.Cents),
    element("button", { onclick, ariaLabel: `Remove one ${item.Product}` }, "−"));
}

function orderRow({ Items }) {
  return element("li", {}, `Paid ${total(Items)}`, element("small", {}, describe(Items)));
}

let shownStock;
watch("/buyer/view", ({ prices, stock, cart, orders }) => {
  if (shownStock !== JSON.stringify(stock)) { // or adding to the cart would take the focus from its button
    shownStock = JSON.stringify(stock);
    const cards = Object.entries(prices).map(([name, cents]) => productCard(name, cents, stock[`{shop}stock:${name}`]));
    $("products").replaceChildren(...cards);
  }
  $("cart").replaceChildren(...cart.map(cartRow));
  $("checkout").textContent = `Check out ${total(cart)}`;
  $("checkout").disabled = cart.length === 0;
  const parsed = (orders ?? []).map((order) => JSON.parse(order));
  $("orders").replaceChildren(...parsed.sort((a, b) => new Date(b.Begun) - new Date(a.Begun)).map(orderRow));
});
$("checkout").onclick = async () => {
  $("checkout").inert = true;
  await act("POST", "/buyer/checkout");
  $("checkout").inert = false;
};
chat("/buyer/chat", "buyer");
