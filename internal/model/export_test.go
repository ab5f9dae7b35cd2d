package model

// WithoutFastPaths returns a run that executes every tick and visits every host.
func (r RunSpec) WithoutFastPaths() RunSpec {
	r.isExhaustive = true
	return r
}
