# console-token-is-in-local-storage (fixed)

Found by a reviewer (a model). A script that is injected into the console could read the token.

Considered: session storage or a variable. A script of the page reads those too, and each new tab would need a new sign-in, also for a halt.
An `HttpOnly` cookie hides the token from scripts, but the browser sends it to every port of the host, so any other HTTPS program there would get it.
That is a wider exposure, and an injected script could still send requests.

Attempt: a server that takes the token from an `HttpOnly` cookie, with nothing in local storage. In Chromium, a script of the page got the token back with two
requests, `POST /v1/sign-in-codes` and `POST /v1/sign-in`. Splitting the token between a cookie and local storage would not change that. Closing that route leaves
an operator's right to create tokens, and the sign-in form. So no storage helps; it takes a new kind of credential with fewer rights.
The Content-Security-Policy admits no foreign or inline script.

Fix: the token is encrypted in an `HttpOnly` cookie, whose key is in local storage, and `POST /v1/sign-in-codes` refuses a cookie. See [teams](../teams.md).
An injected script could still send requests while the page is open, and under an operator's session create a token, which the history now shows.

Test: `TestNeitherAScriptNorTheCookieAloneHasTheToken`.
