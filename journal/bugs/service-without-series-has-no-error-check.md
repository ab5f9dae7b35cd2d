# service-without-series-has-no-error-check

Found by a developer (a model), in the documents. [known-15](known-15.md) has the first attempt.

No check is possible: without series, a service that fails its requests gives the same observations as one that does not. What remains is to refuse its
rollouts. Refusing only services that the recording shows to serve requests was considered, and not built. The documented queries count HTTP requests, so every
rollout to a database or a queue would reverse, although docs/reference/stages.md promises to judge them without this check.

Two parts are [fixed](caller-without-agents-is-not-watched.md): such a service's errors now count on all hard callers that have series, and a service whose
agents are reconnecting is no longer taken for one without series.

Fix: The policy lists such services in `signals.exempt_services`. Any other needs an approval at the start, and a running rollout waits for its series. See [stage-evidence](../stage-evidence.md).

Tests: `TestServiceWithoutSeriesNeedsAnExemptionOrAnApproval`, `TestServiceWithoutSeriesStartsOnlyWithAnExemptionOrAnApproval`.
