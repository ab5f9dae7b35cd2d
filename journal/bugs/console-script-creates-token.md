# console-script-creates-token

- Found by a reviewer (a model). It is K68, the rest of [console-token-is-in-local-storage](console-token-is-in-local-storage.md).
- Symptom: A script in an operator's console could create a token, add an identity provider, store a snapshot with an executable, or download a backup.
- Cause: The cookie had all rights of its token, although the console uses only one route of an operator: the fleet-wide resume.
- Fix: The route table refuses the cookie on all other routes of operators and importers, and for enrollment tokens and sign-in codes.
- Test: `TestNeitherAScriptNorTheCookieAloneHasTheToken`.
- Cost: A program that sent those requests with the cookie needs a bearer token. A script can still do what the console does while the page is open, and can lead its user through a new sign-in.
