package sim

import "fmt"

// Failure is the deterministic failure of one part of a model. It is part of a result, unlike an engine's error.
type Failure struct {
	// Entity is the model's index of that part.
	Entity  int
	Time    Time
	Message string
}

// Error describes the failure.
func (f *Failure) Error() string {
	return fmt.Sprintf("entity %d failed at virtual time %d: %s", f.Entity, f.Time, f.Message)
}
