# steady-edits-outdate-review

- Found by the developer of the webhook (K76). Reduced, and not measured.
- Got: a steady stream of modelled edits of related services can outdate a review's verdicts again and again, while kubectl retried for 20 s.
- Cause: a retry came up to 2 s after its rehearsal had ended, and each admission in between needs another rehearsal.
- Change: the webhook asks again every 0.25 s for 3 s before it answers 429, so the ten retries last about 50 s. Edits that follow each other faster than a rehearsal still starve a review.
- Cost: a request that needs a longer rehearsal is answered 3 s later, also in the audit mode.
