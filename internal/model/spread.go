package model

// minMonitoredServiceCount is the size from which a pass costs more than its spreadMonitor.
const minMonitoredServiceCount = 16

// spreadMonitor finds, while a pass executes, services that the next pass will have to execute. A run whose next pass
// is already too large can then become a full run at once.
type spreadMonitor struct {
	run *differential
	// cursors counts the messages of each stream that equal the logged ones, or is -1 once one has differed.
	cursors    []int32
	isStale    []bool
	staleCount int
}

func newSpreadMonitor(run *differential) *spreadMonitor {
	serviceCount := int32(len(run.services))
	return &spreadMonitor{run: run, cursors: make([]int32, getStreamID(serviceCount, 0)), isStale: make([]bool, serviceCount)}
}

// addTick compares the messages that the services of the pass sent in a tick with the log.
func (m *spreadMonitor) addTick(now tick, messages []message) {
	for _, sent := range messages {
		id := getStreamID(sent.service, messageTopics[sent.kind])
		cursor := &m.cursors[id]
		if *cursor < 0 {
			continue
		}
		logged := m.run.log.getStream(id)[*cursor:]
		if len(logged) > 0 && logged[0] == (event{now, sent.kind, sent.index, sent.first, sent.second}) {
			*cursor++
			continue
		}
		*cursor = -1
		m.run.visitReceivers(id, m.markStale)
	}
}

func (m *spreadMonitor) markStale(service int32) {
	if !m.isStale[service] && !m.run.progress[service].isInPass {
		m.isStale[service] = true
		m.staleCount++
	}
}
