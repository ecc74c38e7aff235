# The example shop's checkout

No transaction spans two items' stock, and `CONFIRM` cannot be undone. The earlier example charged first and confirmed
afterwards. Reading it showed three gaps. If one item was confirmed and another had lapsed and sold out, a paid order
waited for ever. Only the buyer's own retry finished an order. And two order ids could buy one cart twice.
A checkout by reservations replaced it, and has since given way to [one script](#one-script). The options that lost were reasoned through, and not built.

## One item is confirmed, and another has lapsed

| option | why not, or why |
| --- | --- |
| Give the first back with `INCRBY` | A `ONCE` id lasts 15 minutes, and this case begins with an outage of ten. A later repeat would make stock out of nothing. |
| Reserve the second again, with the same id | One worker can record it as missed while another reserves and confirms it. That leaks stock. |
| Reserve it again, with a new id | Sound, but it takes another state, and still needs an answer if the item has sold out. |
| Reservations that never lapse | Stock stays off sale while the shop is down, and for good if a paused worker reserves after its order was called off. |
| **Authorize, confirm, and then charge for what was confirmed** | Chosen. Only the request that began an order reserves, so every worker gets the same answer from `CONFIRM`. |

So an order that crashes before its decision is called off, as in two-phase commit with presumed abort.
What stays: after a day `CONFIRM` answers 0 for a confirmed id too. The shop then asks for a recount, and does not guess.

## Buying a cart once

An order id from the page covers a retry, but not a second tab or a reload. So a buyer has one key, and a new order
replaces a closed one by compare-and-set. The cart is changed before the order closes, and causality does the rest.
Deleting the key at the end would let in a request that had read the cart before the last order began.

## Finding unfinished orders

`SCAN` reads the whole disk, and the change feed needs an operator's command. So orders are listed in a sorted set, after
they exist and before they reserve. In the other order, a sweep could drop the entry of an order that is about to exist.
[F35](bugs/F35-shop-sweep.md) later turned that round.

## Testing

Hooks in the code would miss a step that somebody adds, and a kill cannot be aimed at a step. So the test wraps every
call to the store and the card processor, and blocks at one. Waking it afterwards also tests a long pause.
The browser's test has one real kill.

Five rules were taken out in turn, and the first form of the test missed one: ignoring a lost compare-and-set. It gave
woken processes reservations of 1 ms, to save waiting, so they could buy nothing. They now get the full time.

A wrong guess: adding to the cart took 2 s in the browser's test during a cut, which looked like a stall in the store.
With `curl` it took 15 to 17 ms. The time was the browser's, on a crowded machine.

## One script

All of the above is about the earlier checkout, which is kept as [a patch](example-shop-across-shards.patch) for shops whose stock must span shards.
Once a [script could name several keys](several-keys-at-once.md), the stock, the order and its listing for the sweep became one step under one tag.

| for three items | with reservations | with one script |
| --- | ---: | ---: |
| calls to the store, the card's stand-in included | 17 | 5 |
| of those, strong ones | 12 | 3 |
| lines of Go and Lua in the checkout and its sweep | 362 | 171 |
| outcomes | paid, called off, or paid in part | paid, or nothing |

The cart stays outside the tag, so that it is spread over all shards and works in a cut. So the script cannot empty it, and keeps a set of the lines that
have been bought instead. The list of unfinished orders is one hash that every checkout writes. That suits this shop, but each publication compares
the whole hash with its tombstones, so a far busier one should have several lists.
