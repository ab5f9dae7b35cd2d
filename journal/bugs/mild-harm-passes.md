# mild-harm-passes

- Found by a developer, as the remainder of rare-harm-passes.
- Got: Some changes that the oracle calls harmful, by under two margins, pass. [docs/internals/accuracy.md](../../docs/internals/accuracy.md) has the rate.
- Causes of the ten passes on seed 50000:

  | Changes | Cause | State |
  |---|---|---|
  | 2 | outage-widens-margin-of-modelled-change | Fixed |
  | 2 | exemptions-excuse-oscillation | Fixed |
  | 1 | A timeout that only other replicates reach; see rare-harm-passes | Fixed |
  | 3 | first-pair-suspect-only-needs-approval, with the wider margin | Fixed |
  | 1 | 32 pairs leave a mean of 1.8 probable | Needs an approval |
  | 1 | The control is above the absolute limit in only some replicates. The others have a margin five times as wide, so the rule's mean is under 1. The oracle applies the limit to the mean. | Fixed: a limit that the first pair exceeds holds in all replicates |

- Then: Two changes of seed 60000 pass, with 1.4 and 2.5 margins by the oracle. The second needs an approval for an unrelated reason.
  I compared the rule's measurements with the oracle's on the same 32 pairs. In each case, a documented exemption that the oracle lacks makes the whole difference:

  | Change | Harm | Exemption | Without it | Why that attempt failed |
  |---|---|---|---|---|
  | 26 replicas instead of 25 (seed 60019) | A caller restarts for the new host list during a surge, and fails 0.14% of its requests | The restarts of callers | It fails | Every way of adding a host causes those restarts. Of 240 common-sense changes, one more was blocked: the second host of an overloaded service. |
  | Eleven services scale on requests (seed 60009) | They stay up in a surge, so a shared callee sheds more. Another of its callers fails 0.25 points more, beside 6% in the control. | Inherited errors of restored traffic | It needs an approval | None of those 240 changed. But on a fleet with a busy shared callee, 7 of 10 passing changes that only gave a caller less CPU cost or one more host failed. |

  The one pass of seed 80000, with 2.2 margins, has the second cause, and fails without that exemption.
  Both exemptions stayed, because without them twin blocked the relief of an overload.
- Test: TestHarmAroundTheAbsoluteLimitIsBlocked.
- Fix: [Model version 7](../one-page-rule.md) has neither exemption. The restarts of callers need an approval, and inherited errors count. None of 367 harmful changes on new seeds passes without an approval.
  A mean close to the margin can still fall on either side of it; docs/internals/accuracy.md has that limit.
- Tests: TestMildHarmThatTheOracleFindsIsNoPlainPass, TestALowerCostThatHarmsAnotherServiceIsBlocked.
