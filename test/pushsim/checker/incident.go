package checker

import (
	"slices"
	"strings"
)

// RecordIncident follows the accepted request of an incident. It is exempt from the halts of people that are in force, and that it names.
func (c *Checker) RecordIncident(id string) {
	c.halts = slices.Clone(c.halts)
	for index, h := range c.halts {
		if h.rollout == "" && !h.isRestored && slices.Contains(c.changes[id].SeenHalts, h.id) {
			c.halts[index].incidents = append(slices.Clip(h.incidents), id)
		} else if h.rollout == "" {
			c.Failf("incident: %s was accepted under halt %s", id, h.id)
		}
	}
}

// isIncidentWrite reports whether an incident that is exempt from h explains a write of the leaves in changed. It changes only
// the keys of such incidents, unless it is the rollback of one, and delivers no value of another unfinished rollout.
func (c *Checker) isIncidentWrite(h halt, service string, changed []string, record *write) bool {
	var paths []string
	mayRollBack := false
	for _, id := range h.incidents {
		incident := c.changes[id]
		paths = append(paths, incident.paths[service]...)
		mayRollBack = mayRollBack || incident.reversedAt > 0 && slices.ContainsFunc(changed, func(leaf string) bool { return isRelated(leaf, incident.paths[service]) })
	}
	isForeign := func(id string) bool { return !slices.Contains(h.incidents, id) && c.changes[id].status == "forward" }
	return !slices.ContainsFunc(record.delivered, isForeign) && (mayRollBack || !slices.ContainsFunc(changed, func(leaf string) bool { return !isRelated(leaf, paths) }))
}

// mayServeControllers reports whether a live controller may have the change's values before its completion.
func (c *changeState) mayServeControllers() bool {
	return c.IsIncident && c.stageCount > 0 && !slices.ContainsFunc(c.Edits, func(edit Edit) bool { return !strings.HasPrefix(edit.Path, "autoscaler.") })
}
