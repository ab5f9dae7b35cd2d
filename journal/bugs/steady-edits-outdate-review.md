# steady-edits-outdate-review

- Found by the developer of the webhook (K76). Fixed.
- Got: a steady stream of modelled edits of related services can outdate a review's verdicts again and again, while kubectl retried for 20 s.
- Cause: a retry came up to 2 s after its rehearsal had ended, and each admission in between needs another rehearsal.
- Change: the webhook asks again every 0.25 s for 3 s before it answers 429, so the ten retries last about 50 s.
  An edit whose rehearsal a related admission has outdated then precedes later related ones, for at most 20 s, and while its client retries. A review that is partly admitted never waits.
- Test: `TestOutdatedEditPrecedesLaterRelatedOnes`. The webhook's latency was not measured again.
- Cost: a request that needs a longer rehearsal is answered 3 s later, also in the audit mode. A modelled edit can wait 20 s for an earlier one.
