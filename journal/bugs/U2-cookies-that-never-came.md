# U2: Some cookies were never set, or never came back

**Found by** an independent test of the clients, on real processes.

**How it showed.** With a colon in its prefix, Go's middleware set no cookie. And in Chromium, a form that a payment page posted back brought no cookie. Each time the user missed her own write, with no error.

**Causes.** `net/http` writes and reads only the names that the RFC allows, though browsers and the other two clients take more. Every cookie was `SameSite=Lax`.

**Fix.** Go writes and reads its cookies itself. All three refuse a prefix or domain that a browser would drop, and make a `__Secure-` or `__Host-` cookie secure.
A secure cookie is `SameSite=None`, which is safe because a token grants no right. Browsers drop such a cookie over plain HTTP, so there it has no `SameSite`.
Making Go panic at a colon was the other option, but that prefix already worked in TypeScript and Python.

**What stays.** Over plain HTTP, Chrome sends the cookie with another site's form for only two minutes. No attribute changes that, or a browser's blocking of cookies in frames.

**Test.** The shared case `cookie options` in `test/clients`.

**Cost.** A middleware with an unusable prefix or domain now fails when it is made.
