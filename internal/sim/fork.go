package sim

// Forker is a Shard that can omit its first steps, because another run has executed equal ones. An engine may ignore that.
type Forker interface {
	// Fork takes the only shard of a Simulation before its first step. It sets the state and output that the shard
	// has before the returned step.
	Fork(output *Output) (step int, err error)
}
