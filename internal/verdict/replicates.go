package verdict

import "slices"

// MaxReplicateCount is the number of paired replicates in which a violation must occur.
const MaxReplicateCount = 9

// SequentialTest decides which violations of replicate 0 recur in further paired replicates.
type SequentialTest struct {
	// ReplicateCount counts the calls of AddReplicate, and NominatedCount the violations of replicate 0.
	ReplicateCount, NominatedCount int
	open                           []Measurement
}

// Subject identifies a measurement across replicates.
type Subject struct {
	check   Check
	service int
}

func (m *Measurement) GetSubject() Subject {
	if m.Check == CheckRollout {
		return Subject{m.Check, NoService} // The service that trips the health gate may vary.
	}
	return Subject{m.Check, m.Service}
}

// AddReplicate takes the measurements of the next pair of runs, and reports whether the test has ended.
func (t *SequentialTest) AddReplicate(measurements []Measurement) (isDone bool) {
	isViolated := map[Subject]bool{}
	for _, measurement := range measurements {
		if measurement.IsViolated() {
			isViolated[measurement.GetSubject()] = true
			if t.ReplicateCount == 0 {
				t.open = append(t.open, measurement)
				t.NominatedCount++
			}
		}
	}
	t.ReplicateCount++
	t.open = slices.DeleteFunc(t.open, func(m Measurement) bool { return !isViolated[m.GetSubject()] })
	return len(t.open) == 0 || t.ReplicateCount == MaxReplicateCount
}

// ListConfirmed returns, once the test has ended, the measurements of replicate 0 that block the change.
func (t *SequentialTest) ListConfirmed() []Measurement { return t.open }
