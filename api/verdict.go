package api

// Verdict is the judgment of one scenario.
type Verdict struct {
	Scenario string `json:"scenario"`
	// Saved reports that a majority of ledger replicas hold the verdict.
	Saved bool `json:"saved"`
}
