package injector

import (
	"time"

	"github.com/kobaltline/twin/internal/push/agent"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/faults/history"
)

// clockOffsets gives two agents a wrong wall clock.
var clockOffsets = map[string]time.Duration{"agent-1": 10 * time.Minute, "agent-2": -10 * time.Minute}

// recordProcess records a stopped process. An agent's events are converted to the true time.
func (c *Cluster) recordProcess(member *node) {
	process := history.Process{Name: member.name, Role: string(member.Role), Address: member.Address}
	if member.Role == pki.RoleAgent {
		var err error
		if process.Events, err = agent.ReadEvents(member.DataDirectory); err != nil {
			c.recorder.AppendViolation(history.CheckCrash, "the event log of %s is unreadable: %v", member.name, err)
		}
	}
	for index, event := range process.Events {
		process.Events[index].Time = event.Time.Add(-clockOffsets[member.name])
	}
	c.recorder.Append(history.History{Processes: []history.Process{process}})
}
