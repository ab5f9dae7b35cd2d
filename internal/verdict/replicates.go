package verdict

import "slices"

// confirmationCount is the number of paired replicates in which a violation must occur.
const confirmationCount = 5

// SequentialTest decides which violations of replicate 0 recur in further paired replicates.
type SequentialTest struct {
	// ReplicateCount counts the calls of AddReplicate, and NominatedCount the violations of replicate 0.
	ReplicateCount, NominatedCount int
	open                           []Measurement
}

// subject identifies a measurement across replicates.
type subject struct {
	check   Check
	service int
}

func (m *Measurement) getSubject() subject {
	if m.Check == CheckRollout {
		return subject{m.Check, NoService} // The service that trips the health gate may vary.
	}
	return subject{m.Check, m.Service}
}

// AddReplicate takes the measurements of the next pair of runs, and reports whether the test has ended.
func (t *SequentialTest) AddReplicate(measurements []Measurement) (isDone bool) {
	isViolated := map[subject]bool{}
	for _, measurement := range measurements {
		if measurement.IsViolated() {
			isViolated[measurement.getSubject()] = true
			if t.ReplicateCount == 0 {
				t.open = append(t.open, measurement)
				t.NominatedCount++
			}
		}
	}
	t.ReplicateCount++
	t.open = slices.DeleteFunc(t.open, func(m Measurement) bool { return !isViolated[m.getSubject()] })
	return len(t.open) == 0 || t.ReplicateCount == confirmationCount
}

// ListConfirmed returns, once the test has ended, the measurements of replicate 0 that block the change.
func (t *SequentialTest) ListConfirmed() []Measurement { return t.open }
