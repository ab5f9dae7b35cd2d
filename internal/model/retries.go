package model

import "github.com/kobaltline/twin/internal/base/fixed"

// health is a service's published error rate and latency beyond the recording, as fixed.Value.
type health struct {
	errorRate, latency int32
}

// retryPolicy is how a host makes outgoing calls. The timeout is in seconds.
type retryPolicy struct {
	timeout    fixed.Value
	maxRetries int64
	budget     fixed.Value
}

// computeAttemptFailure returns the probability that one attempt fails or times out. Response
// times are spread so that timeouts begin at half of the timeout and are certain at 1.5 times it.
func (p *retryPolicy) computeAttemptFailure(callee health) fixed.Value {
	failure := fixed.Value(callee.errorRate)
	if excess := fixed.Value(callee.latency) - p.timeout/2; excess > 0 {
		failure = fixed.CombineProbabilities(failure, min(excess.Div(p.timeout), fixed.One))
	}
	return failure
}

// computeRetries returns the retries per first attempt if attempts fail independently.
func (p *retryPolicy) computeRetries(attemptFailure fixed.Value) fixed.Value {
	retries, term := fixed.Value(0), attemptFailure
	for attempt := int64(0); attempt < p.maxRetries && term > 0 && retries < p.budget; attempt++ {
		retries += term
		term = term.Mul(attemptFailure)
	}
	return min(retries, p.budget)
}

// computeCallFailure returns the probability that a call still fails after its retries.
func (p *retryPolicy) computeCallFailure(attemptFailure fixed.Value) fixed.Value {
	const roundingNoise = 4 // the largest result that truncation alone can produce
	failure := attemptFailure - p.computeRetries(attemptFailure).Mul(fixed.One-attemptFailure)
	if failure <= roundingNoise {
		return 0
	}
	return failure
}
