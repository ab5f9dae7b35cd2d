package api

import "github.com/kobaltline/twin/api/verdict"

// Verdict is the judgment of one scenario.
type Verdict struct {
	verdict.Verdict
	// Saved reports that a majority of ledger replicas hold the verdict.
	Saved bool          `json:"saved"`
	Stats verdict.Stats `json:"stats"`
}
