# F25: the TypeScript middleware broke `writeHead`, and gave users each other's tokens

**Found by** an independent test of the clients, on real processes.

**How it showed.** A header whose value was `true` ended the server. `writeHead(302, null, headers)` lost its headers. With a constant array for `Set-Cookie`, the 50th visitor got 50 token cookies.

**Cause.** The wrapper read its arguments by Node.js's declarations, which allow less than Node.js does. And `appendHeader` pushes onto the array that the handler gave.

**Fix.** The wrapper picks its arguments as Node.js does, leaves values to `setHeader`, and appends by making a new array.

**Test.** TypeScript's site in the shared case `middleware` does all three.
