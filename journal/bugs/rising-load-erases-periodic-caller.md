# rising-load-erases-periodic-caller

- Found by: an independent tester (a model), as a regression.
- Got: One caller's daily rise lowered an idle periodic caller's share from 0.44 to 0.02, and a harmful change passed.
- Cause: The second fix of [moved-traffic-dilutes-call-share](moved-traffic-dilutes-call-share.md) took that for a move.
- Fix: It is undone, so every call has its mean rate.
- Test: `TestRisingLoadTakesNoShareFromAPeriodicCaller`.
