# F19a: the check of a request's cookies could be slow, and renewed none

**Found by** an independent test of the clients.

| how it showed | cause | fix, in all three clients |
| --- | --- | --- |
| With its region's node dead, a request with nine cookies waited 10 s for a handler that needed no node. | The merging of cookies had the client's whole timeout. Only the search for bad ones had the bound of 1 s. | Both share that second. |
| Behind a gateway, a user who had been active since `token-key rotate` failed a request after `retire`. | [The check](F19-middleware-dropped-tokens.md) had a node merge her tokens, and threw the result away. So up to eight old cookies stayed. | The merged token, which has the newest key's signature, replaces them. |
| Under ASGI, a busy application could delay the check without bound. | The second began only once a thread of the shared pool was free. | It begins with the request, and the handler runs when it is over. |

**Tests.** In `test/clients`: the shared case `silent check`, two rows of `middleware`, and `asgi`.

**Cost.** A request with a bad token makes one more round trip, and one with over eight good cookies one fewer.
