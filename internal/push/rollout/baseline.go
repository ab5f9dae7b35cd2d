package rollout

// Baseline holds the earlier values of a committed key against which a series of small steps is judged.
type Baseline struct {
	// Original is the value before the first rollout of the key.
	Original Value `json:"original,omitempty"`
	// Accepted is the value at AcceptedRevision, at which the service's last rollout with an `accept` completed.
	// That is 0 if the key had not been pushed by then.
	Accepted         Value  `json:"accepted,omitempty"`
	AcceptedRevision uint64 `json:"accepted_revision,omitempty"`
}

// GetBaseline returns the baseline of an element of c.Committed.
func (c *ServiceConfig) GetBaseline(setting Setting) Baseline {
	baseline := setting.Baseline
	if baseline == (Baseline{}) {
		baseline.Original = setting.Old
	}
	for _, other := range c.Committed {
		if revision := other.Baseline.AcceptedRevision; revision >= setting.CommitRevision && revision > baseline.AcceptedRevision {
			baseline.Accepted, baseline.AcceptedRevision = setting.Value, revision
		}
	}
	return baseline
}

// SetBaselines precedes CommitSettings(settings), and continues the baselines of the keys that it replaces in all zones.
func (c *ServiceConfig) SetBaselines(settings []Setting, hasAccept bool) {
	for index := range settings {
		setting := &settings[index]
		if setting.Zone != "" || setting.IsSecret {
			continue
		}
		setting.Baseline = Baseline{Original: setting.Old}
		for _, old := range c.Committed {
			if old.Key == setting.Key && old.Zone == "" && old.Corrects == nil && !old.IsSecret {
				setting.Baseline = c.GetBaseline(old)
			}
		}
		// An export would now state the original value, and so could not be told from the unchanged fleet.yaml.
		if original := setting.Baseline.Original; original != "" && EqualValues(setting.Key, setting.Value, original) {
			setting.Baseline = Baseline{Original: original}
		}
		if hasAccept {
			setting.Baseline.Accepted, setting.Baseline.AcceptedRevision = setting.Value, setting.CommitRevision
		}
	}
}
