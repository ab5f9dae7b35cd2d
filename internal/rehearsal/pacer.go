package rehearsal

import (
	"context"
	"time"

	"github.com/kobaltline/twin/internal/sim"
)

// NewPacer returns a sequential.Options.BeforeTime function that limits a run to speed virtual
// seconds per wall-clock second. It returns nil if speed is 0.
func NewPacer(ctx context.Context, speed float64) func(sim.Time) error {
	if speed <= 0 {
		return nil
	}
	start := time.Now()
	return func(now sim.Time) error {
		delay := time.Duration(float64(now)*float64(time.Millisecond)/speed) - time.Since(start)
		if delay <= 0 {
			return nil
		}
		select {
		case <-time.After(delay):
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
