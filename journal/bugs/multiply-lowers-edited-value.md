# multiply-lowers-edited-value

- Found by a tester of on-call workflows (a model), at 60fe4f96.
- How it showed: Doubling a timeout cut it from 5s to 2s, because `fleet.yaml` still stated 1s.
- Cause: Nothing compared the captured value with the rehearsed old one.
- Fix: `checkCapturedValues` refuses the start.
- Test: TestAMultipleOfAnotherValueThanTheHostsHaveIsRefused.
- Cost: A dry run cannot see this refusal, because agents report an unmanaged key only for a queued start.
