import { $, chat, element, watch } from "./common.js";

const title = (buyer) => `Buyer ${buyer.slice(0, 6)}`;
const link = (buyer) => element("a", { href: `?${new URLSearchParams({ buyer })}` }, title(buyer));

watch("/seller/view", (chats) => {
  $("chats").replaceChildren(...(chats ?? []).map(({ Member }) => element("li", {}, link(Member))));
});

const buyer = new URLSearchParams(location.search).get("buyer");
if (buyer) {
  $("chat").hidden = false;
  $("buyer").textContent = title(buyer);
  chat(`/seller/chat/${encodeURIComponent(buyer)}`, "seller");
}
