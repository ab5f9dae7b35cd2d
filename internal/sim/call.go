package sim

// Endpoint is a model-defined identifier of an external pure function.
type Endpoint uint16

// Call is one request to an external pure function, with its reply.
type Call struct {
	Endpoint Endpoint
	Request  []byte
	Reply    []byte
}

// Caller answers the calls that shards make within their steps. It must be safe for concurrent use.
type Caller interface {
	// CallBatch sets Reply in every element of calls, which may mix endpoints. The shard may retain the replies, so their
	// memory must not be reused. An error leaves the run without a result; one that is a function of the request belongs
	// in the reply.
	CallBatch(calls []Call) error
}

// Verifier is optionally implemented by a Caller that checks its replies for determinism.
type Verifier interface {
	// Verify is the run's Simulation.Verify.
	Verify() error
}
