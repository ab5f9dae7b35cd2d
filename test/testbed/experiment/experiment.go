// Package experiment compares twin's predictions with runs of the testbed. A set of experiments is a
// directory with their definitions, their real runs and twin's predictions.
package experiment

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"time"

	"github.com/kobaltline/twin/test/testbed"
)

// RunDuration is the fleet time of a real run. Faults end by minute 15.
const RunDuration = testbed.Duration(runMinutes * time.Minute)

const runMinutes = 40

// Experiment is one change under one scenario, in which the change is deployed from the start.
type Experiment struct {
	Sweep string  `json:"sweep"`
	Dose  float64 `json:"dose"`
	Setup
}

// GetName returns a name that is unique within a set.
func (e *Experiment) GetName() string { return fmt.Sprintf("%s@%g", e.Sweep, e.Dose) }

// Setup determines a real run, apart from chance.
type Setup struct {
	Fleet  string          `json:"fleet"`
	Change *testbed.Change `json:"change"`
	Faults []testbed.Fault `json:"faults,omitempty"`
}

// getControl returns the setup without its change. Experiments with the same faults share it.
func (s Setup) getControl() Setup { return Setup{Fleet: s.Fleet, Faults: s.Faults} }

func (s Setup) computeDigest() string {
	encoded, err := json.Marshal(s)
	if err != nil {
		panic(err) // a Setup is decoded from JSON
	}
	return fmt.Sprintf("%.8x", sha256.Sum256(encoded))
}

// Run is the stored outcome of a real run.
type Run struct {
	SetupDigest string `json:"setup"`
	Repeat      int    `json:"repeat"` // from 0
	testbed.Outcome
}

// pair is a real run of an experiment, and the same repeat of its control.
type pair struct{ control, candidate testbed.Outcome }
