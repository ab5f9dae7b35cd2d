# console-token-is-in-local-storage (open)

Found by a reviewer (a model). A script that is injected into the console could read the token.

Considered: session storage or a variable. A script of the page reads those too, and each new tab would need a new sign-in, also for a halt.
An `HttpOnly` cookie hides the token from scripts, but the browser sends it to every port of the host, so any other HTTPS program there would get it.
That is a wider exposure, and an injected script could still send requests. A cookie that is useless without a second, port-private secret
needs sessions that all servers share, which is a new feature. The Content-Security-Policy admits no foreign or inline script.

Test: `TestScriptCannotReadTheToken`, an expected failure.
