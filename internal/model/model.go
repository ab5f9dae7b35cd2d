// Package model simulates a fleet as logical processes.
package model

import (
	"errors"

	"github.com/kobaltline/twin/internal/controllers"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/snapshot"
)

// Version identifies the behavior of the model, the stock controllers and the verdict rules.
const Version = 1

// Prepared is the immutable data that all runs of one snapshot share.
type Prepared struct {
	Snapshot  *snapshot.Snapshot
	tickCount tick
	zones     []int
	services  []struct {
		spans            []SpanMetrics
		initialHostCount int
	}
}

// Prepare derives the shared data of a snapshot.
func Prepare(*snapshot.Snapshot) (*Prepared, error) { return nil, errors.ErrUnsupported }

// New returns the model of one run. The caller sets Model.Caller if set has process controllers.
func New(*Prepared, RunSpec, *controllers.Set) (*sim.Model, error) { return nil, errors.ErrUnsupported }
