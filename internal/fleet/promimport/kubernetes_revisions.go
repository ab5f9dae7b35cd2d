package promimport

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
)

// maxUpdateTime is how long two numbered revisions are assumed to run side by side at most.
const maxUpdateTime = time.Hour

const hashSuffix = `[0-9a-f]*[0-9][0-9a-f]{5,}|[0-9a-f]{5,}[0-9][0-9a-f]*|[bcdfghjklmnpqrstvwxz2456789]{8,10}`

// The first group of each pattern is a name without its revision.
var (
	hashedNamePattern   = regexp.MustCompile(`^(.+)-(` + hashSuffix + `)$`)
	revisedNamePattern  = regexp.MustCompile(`^(.+?)-(` + hashSuffix + `|(v|r|rev|revision)?-?[0-9]+|blue|green)$`)
	numberedNamePattern = regexp.MustCompile(`^(.+)-[0-9]+$`)
	// templateNamePattern matches a ReplicaSet of a Deployment, and a ReplicationController of a DeploymentConfig.
	templateNamePattern = regexp.MustCompile(`^(.+)-([0-9a-z]*[0-9][0-9a-z]*|[bcdfghjklmnpqrstvwxz]{6,10})$`)
	knativeNamePattern  = regexp.MustCompile(`^(.+)-[0-9]{5}-deployment$`)
)

func trimName(pattern *regexp.Regexp, name string) string {
	return pattern.ReplaceAllString(name, "$1")
}

// findOrigin returns the identity that a workload shares with its other revisions, which is its own if it has none.
func (c *cluster) findOrigin(w *workload) (origin workloadID, isKnative bool) {
	owner, hasOwnerSeries := c.owners[w.id]
	origin = w.id
	switch {
	case w.knativeName != "" || w.id.kind == "Deployment" && knativeNamePattern.MatchString(w.id.Name):
		origin.Name, isKnative = cmp.Or(w.knativeName, trimName(knativeNamePattern, w.id.Name)), true
	case owner.kind == "Revision":
		origin.Name, isKnative = trimName(revisedNamePattern, owner.Name), true
	case usualOwnerKinds[w.id.kind] != "" && !hasOwnerSeries && templateNamePattern.MatchString(w.id.Name):
		origin.Name, origin.kind = trimName(templateNamePattern, w.id.Name), usualOwnerKinds[w.id.kind]
	case usualOwnerKinds[w.id.kind] != "" || owner.Name != "" && owner.Name != w.id.Name:
		origin.Name = trimName(revisedNamePattern, w.id.Name)
	case owner.Name != "" || !slices.Contains(builtInKinds, w.id.kind):
		origin.Name = trimName(hashedNamePattern, w.id.Name)
	}
	return origin, isKnative
}

// builtInKinds are the workloads that usually have the name of their manifest.
var builtInKinds = []model.LabelValue{"Deployment", "StatefulSet", "DaemonSet", "ReplicaSet", "ReplicationController", "Rollout", "DeploymentConfig"}

// mergeRevisions makes one workload of those that have one origin, and indexes the workloads. It needs the pods' readiness.
func (c *cluster) mergeRevisions() {
	members, groups := c.listWorkloads(), map[workloadID][]*workload{}
	for _, member := range members {
		origin, _ := c.findOrigin(member)
		groups[origin] = append(groups[origin], member)
	}
	isSharded := map[workloadID]bool{}
	for origin, group := range groups {
		isSharded[origin] = c.areShards(group)
	}
	c.revisions, c.workloads = map[workloadID]*workload{}, map[workloadID]*workload{}
	lastSamples := map[workloadID]int{}
	for _, member := range members {
		id := member.id
		origin, isKnative := c.findOrigin(member)
		if isKnown := isKnative || origin.kind != id.kind; isKnown || !isSharded[origin] {
			member.id, member.isKnative, member.hasReplicaSets = origin, isKnative, member.hasReplicaSets || isKnown
		}
		merged := cmp.Or(c.workloads[member.id], member)
		c.workloads[member.id], c.revisions[id], lastSamples[id] = merged, merged, member.findLastSample()
		if merged != member {
			merged.adoptPods(member)
		}
	}
	c.mergeReplacedWorkloads()
	c.isReplaced = map[workloadID]bool{}
	for id, merged := range c.revisions {
		c.isReplaced[id] = id != merged.id && lastSamples[id] < merged.findLastSample()
	}
	for _, merged := range c.listWorkloads() {
		c.workloadsByName[merged.id.objectID] = append(c.workloadsByName[merged.id.objectID], merged)
	}
}

func (w *workload) adoptPods(other *workload) {
	for _, moved := range other.pods {
		moved.workload = w
	}
	maps.Copy(w.clusters, other.clusters)
	w.pods = append(w.pods, other.pods...)
}

// areShards reports whether workloads of one origin run side by side instead of replacing each other: two do so
// throughout the window, or the lowest number outlasts the time of an update beside a higher one.
func (c *cluster) areShards(group []*workload) bool {
	isCurrent := func(w *workload) bool { return w.findLastSample() == c.server.window.SampleCount-1 }
	permanentCount := 0
	for _, member := range group {
		if isCurrent(member) && slices.ContainsFunc(member.pods, func(p *pod) bool { return p.isReady[0] == 1 }) {
			permanentCount++
		}
	}
	lowest := slices.MinFunc(group, func(a, b *workload) int {
		return cmp.Or(len(a.id.Name)-len(b.id.Name), cmp.Compare(a.id.Name, b.id.Name))
	})
	return permanentCount > 1 ||
		isCurrent(lowest) && slices.ContainsFunc(group, func(other *workload) bool { return other != lowest && c.areConcurrentNumbers(lowest, other) })
}

// areConcurrentNumbers reports whether the names of a and b end in numbers, and both have pods for over maxUpdateTime.
func (c *cluster) areConcurrentNumbers(a, b *workload) bool {
	if !numberedNamePattern.MatchString(a.id.Name) || !numberedNamePattern.MatchString(b.id.Name) {
		return false
	}
	var overlap time.Duration
	for sample := range c.server.window.SampleCount {
		if a.hasPodAt(sample) && b.hasPodAt(sample) {
			overlap += c.server.window.Interval.Standard()
		}
	}
	return overlap > maxUpdateTime
}

func (w *workload) hasPodAt(sample int) bool {
	return slices.ContainsFunc(w.pods, func(p *pod) bool { return p.isReady[sample] != missingValue })
}

// mergeReplacedWorkloads gives the pods of an ended workload to the only one that has replaced it under another revision
// suffix. That keeps its name, because no owner connects the two, and its manifest has that name.
func (c *cluster) mergeReplacedWorkloads() {
	groups, successors := map[workloadID][]*workload{}, map[*workload]*workload{}
	for _, member := range c.listWorkloads() {
		stem := member.id
		stem.Name = trimName(revisedNamePattern, stem.Name)
		groups[stem] = append(groups[stem], member)
	}
	for _, group := range groups {
		slices.SortStableFunc(group, func(a, b *workload) int { return a.findLastSample() - b.findLastSample() })
		for index, ended := range group {
			if ended.findLastSample() == c.server.window.SampleCount-1 {
				break
			}
			candidates := slices.DeleteFunc(slices.Clone(group[index+1:]), func(other *workload) bool { return !c.isSuccessor(other, ended) })
			if len(candidates) == 1 {
				candidates[0].adoptPods(ended)
				successors[ended] = candidates[0]
				delete(c.workloads, ended.id)
			}
		}
	}
	for id := range c.revisions {
		for successors[c.revisions[id]] != nil {
			c.revisions[id] = successors[c.revisions[id]]
		}
	}
}

// isSuccessor reports whether w started while ended had pods or just after, and outlasts it.
func (c *cluster) isSuccessor(w, ended *workload) bool {
	last, wasAbsent := ended.findLastSample(), false
	for sample := 0; sample <= last && !wasAbsent; sample++ {
		wasAbsent = ended.hasPodAt(sample) && !w.hasPodAt(sample)
	}
	return wasAbsent && w.hasPodAt(min(last+c.server.countLookbackSamples(), c.server.window.SampleCount-1)) && !c.areConcurrentNumbers(w, ended)
}

// findOtherColor returns the other workload of a pair NAME-blue and NAME-green, or nil.
func (c *cluster) findOtherColor(w *workload) *workload {
	for suffix, otherSuffix := range map[string]string{"-blue": "-green", "-green": "-blue"} {
		if stem, found := strings.CutSuffix(w.id.Name, suffix); found {
			return c.workloads[workloadID{objectID{Namespace: w.id.Namespace, Name: stem + otherSuffix}, w.id.kind}]
		}
	}
	return nil
}
