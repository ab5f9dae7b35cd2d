package legacy

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

type memberV1 struct {
	Name    string `json:"name"`
	Service string `json:"service"`
	Zone    string `json:"zone,omitempty"`
}

type hostRecordV1 struct {
	memberV1
	Status        HostStatus `json:"status"`
	IsReverse     bool       `json:"reverse,omitempty"`
	Stage         int        `json:"stage"`
	ListedAt      time.Time  `json:"listed_at"`
	IsUpdated     bool       `json:"updated,omitempty"`
	IsUnhealthy   bool       `json:"unhealthy,omitempty"`
	ReportVersion uint64     `json:"report_version,omitempty"`
}

type stageV1 struct {
	Index          int           `json:"index"`
	IsReverse      bool          `json:"reverse,omitempty"`
	Budget         int           `json:"budget"`
	HostCount      int           `json:"host_count"`
	ConfirmedCount int           `json:"confirmed_count"`
	Bake           spec.Duration `json:"bake"`
	StartedAt      time.Time     `json:"started_at"`
}

type proposalV1 struct {
	Rollout          string          `json:"rollout"`
	Action           string          `json:"action"`
	ExpectedStage    int             `json:"expected_stage"`
	ExpectedRevision uint64          `json:"expected_revision"`
	Hosts            []memberV1      `json:"hosts"`
	Departed         []string        `json:"departed"`
	Recording        string          `json:"recording"`
	ServiceSizes     map[string]int  `json:"service_sizes"`
	Reason           string          `json:"reason"`
	WaitingFor       string          `json:"waiting_for"`
	Checkpoint       json.RawMessage `json:"checkpoint"`
}

type advanceInputV1 struct {
	Proposal proposalV1              `json:"proposal"`
	BuiltIn  schema.BuiltInScenarios `json:"built_in"`
}

type reportV1 struct {
	Rollout     string   `json:"rollout"`
	Host        memberV1 `json:"host"`
	IsReverse   bool     `json:"reverse"`
	IsUnhealthy bool     `json:"unhealthy"`
	Version     uint64   `json:"version"`
}

func (tx *Transaction) getHostV1(r *rolloutV1, host string) hostRecordV1 {
	record, _ := getRecord[hostRecordV1](tx.View, tableRolloutHosts, r.ID+keySeparator+host)
	return record
}

func (tx *Transaction) putHostV1(r *rolloutV1, record hostRecordV1) {
	tx.putRecord(tableRolloutHosts, r.ID+keySeparator+record.Name, record)
	if indexKey := record.Name + keySeparator + r.ID; record.Status == HostListed {
		tx.putRecord(tableUnconfirmedIndex, indexKey, r.ID)
	} else {
		tx.batch.Delete(tableUnconfirmedIndex, indexKey)
	}
}

func (tx *Transaction) listUnconfirmedHostsV1(r *rolloutV1) (records []hostRecordV1) {
	for _, host := range tx.ListStageHosts(r.ID, r.countStages()-1) {
		if record := tx.getHostV1(r, host); record.Status == HostListed {
			records = append(records, record)
		}
	}
	return records
}

func (tx *Transaction) advanceRolloutV1(input advanceInputV1) bool {
	proposal := &input.Proposal
	r, found := tx.getRolloutV1(proposal.Rollout)
	if !found || r.countStages() != proposal.ExpectedStage || r.Revision != proposal.ExpectedRevision {
		return false
	}
	if r.Outcome != "" {
		r.Charged = nil
		tx.putRolloutV1(r)
		return proposal.Action == "finish"
	}
	r.Checkpoint, r.WaitingFor = proposal.Checkpoint, proposal.WaitingFor
	isAccepted := false
	switch proposal.Action {
	case "wait":
		tx.putRecord(TableRollouts, r.ID, r)
		return true
	case "reverse":
		r.IsReversing, r.Reason, isAccepted = true, proposal.Reason, true
	case "stage":
		unconfirmed, isOpen := tx.closeStageV1(r, proposal)
		hasVerdicts := r.IsReversing || tx.CheckRequiredVerdicts(r.ChangeDigest, r.Snapshot, input.BuiltIn) == nil
		isAccepted = isOpen && hasVerdicts && tx.startStageV1(r, proposal, unconfirmed)
	case "finish":
		unconfirmed, isOpen := tx.closeStageV1(r, proposal)
		r.Charged, isAccepted = nil, isOpen && len(unconfirmed) == 0
		if r.IsReversing {
			tx.endRolloutV1(r, OutcomeReverted)
		} else {
			tx.endRolloutV1(r, OutcomeComplete)
		}
	}
	tx.putRolloutV1(r)
	return isAccepted
}

func (tx *Transaction) closeStageV1(r *rolloutV1, proposal *proposalV1) (unconfirmed []hostRecordV1, isOpen bool) {
	for _, record := range tx.listUnconfirmedHostsV1(r) {
		if _, hasDeparted := slices.BinarySearch(proposal.Departed, record.Name); hasDeparted {
			record.Status = HostDeparted
			tx.putHostV1(r, record)
		} else {
			unconfirmed = append(unconfirmed, record)
		}
	}
	latest, _ := tx.getLatestRecording()
	return unconfirmed, latest.ID == proposal.Recording && len(tx.listStoppingHaltsV1(r)) == 0
}

// planStageV1 returns the next stage of r without its hosts.
func (tx *Transaction) planStageV1(r *rolloutV1) stageV1 {
	stages := r.Change.listStages()
	next := stages[min(r.ForwardStageCount, len(stages)-1)]
	stage := stageV1{
		Index: r.countStages(), IsReverse: r.IsReversing, Budget: next.Budget.CountHosts(r.TargetHostCount), Bake: next.Bake, StartedAt: tx.now,
	}
	if r.IsReversing {
		stage.Budget, stage.Bake = 1, 2*spec.Minute
		for index, planned := range stages {
			stage.Bake = min(stage.Bake, planned.Bake)
			if index < r.ForwardStageCount {
				stage.Budget = max(stage.Budget, planned.Budget.CountHosts(r.TargetHostCount))
			}
		}
	}
	stage.Budget = min(stage.Budget, tx.GetLimits().MaxStageHosts)
	return stage
}

func (tx *Transaction) startStageV1(r *rolloutV1, proposal *proposalV1, listed []hostRecordV1) bool {
	r.TargetHostCount = 0
	for _, size := range proposal.ServiceSizes {
		r.TargetHostCount += size
	}
	stage := tx.planStageV1(r)
	listHost := func(record hostRecordV1) {
		record.Status, record.IsReverse, record.ReportVersion = HostListed, r.IsReversing, 0
		record.Stage, record.ListedAt = stage.Index, tx.now
		tx.putHostV1(r, record)
	}
	for _, record := range listed {
		if record.IsReverse != r.IsReversing {
			listHost(record)
		}
	}
	// Unconfirmed hosts keep their share of the budgets, unless an abort released it.
	chargedCount := 0
	if len(r.Charged) > 0 {
		chargedCount = len(listed)
	}
	services := r.Change.listServices()
	for _, member := range proposal.Hosts {
		record := tx.getHostV1(r, member.Name)
		needsStage := record.Status == HostDeparted || !r.IsReversing && record.Status == "" ||
			r.IsReversing && record.Status == HostConfirmed && !record.IsReverse
		if schema.CheckIdentifiers("host", member.Name) != nil || services != nil && !slices.Contains(services, member.Service) || !needsStage {
			return false
		}
		record.memberV1 = member
		listHost(record)
		listed = append(listed, record)
	}
	tx.recordStageV1(r, stage, listed)
	return len(listed) > 0 && (chargedCount == len(listed) || len(listed) <= stage.Budget && tx.fitsPolicyV1(r, proposal, listed[chargedCount:]))
}

func (tx *Transaction) recordStageV1(r *rolloutV1, stage stageV1, listed []hostRecordV1) {
	r.Charged, stage.HostCount = map[string]int{}, len(listed)
	var names []string
	for _, record := range listed {
		names = append(names, record.Name)
		r.Charged[record.Service]++
	}
	slices.Sort(names)
	tx.putRecord(tableStageHosts, formatStageKey(r.ID, stage.Index), names)
	tx.putRecord(tableStages, formatStageKey(r.ID, stage.Index), stage)
	if r.IsReversing {
		r.ReverseStageCount++
	} else {
		r.ForwardStageCount++
	}
}

// fitsPolicyV1 checks the limits that the newly charged hosts count against. r.Charged includes them.
func (tx *Transaction) fitsPolicyV1(r *rolloutV1, proposal *proposalV1, newlyCharged []hostRecordV1) bool {
	rules, activeCount, serviceCounts := tx.GetLimits(), 0, map[string]int{}
	others := slices.DeleteFunc(tx.listOpenRolloutsV1(), func(other *rolloutV1) bool { return other.ID == r.ID })
	for _, open := range append(others, r) {
		for service, count := range open.Charged {
			activeCount += count
			serviceCounts[service] += count
		}
	}
	serviceBudget := spec.Budget{Fraction: rules.MaxServicePercent / 100}
	return activeCount <= rules.MaxActiveHosts && !slices.ContainsFunc(newlyCharged, func(record hostRecordV1) bool {
		return serviceCounts[record.Service] > serviceBudget.CountHosts(proposal.ServiceSizes[record.Service])
	})
}

func (tx *Transaction) reportHostsV1(reports []reportV1) bool {
	byRollout := map[string][]reportV1{}
	for _, report := range reports {
		if schema.CheckIdentifiers("host", report.Host.Name) == nil {
			byRollout[report.Rollout] = append(byRollout[report.Rollout], report)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(byRollout)) {
		if r, found := tx.getRolloutV1(id); found {
			tx.recordReportsV1(r, byRollout[id])
		}
	}
	return true
}

func (tx *Transaction) recordReportsV1(r *rolloutV1, reports []reportV1) {
	stageKey := formatStageKey(r.ID, r.countStages()-1)
	stage, _ := getRecord[stageV1](tx.View, tableStages, stageKey)
	adjustCounts := func(record hostRecordV1, delta int) {
		if record.IsUpdated {
			r.UpdatedHostCount += delta
		}
		if record.IsUnhealthy {
			r.UnhealthyHostCount += delta
		}
	}
	hasChanges := false
	for _, report := range reports {
		record := tx.getHostV1(r, report.Host.Name)
		switch {
		case record.Status == "" && !r.CompletedAt.IsZero() && !report.IsReverse:
			record = hostRecordV1{memberV1: report.Host, Stage: -1}
		case record.Status == "" || record.IsReverse == report.IsReverse && report.Version <= record.ReportVersion,
			record.IsReverse != report.IsReverse && (record.IsReverse || r.Outcome != OutcomeReverted):
			continue
		case record.Status == HostListed:
			stage.ConfirmedCount++
		}
		adjustCounts(record, -1)
		record.Status, record.IsReverse, record.ReportVersion = HostConfirmed, report.IsReverse, report.Version
		record.IsUpdated, record.IsUnhealthy = !report.IsReverse, report.IsUnhealthy && !report.IsReverse
		adjustCounts(record, 1)
		tx.putHostV1(r, record)
		hasChanges = true
	}
	if hasChanges {
		tx.putRecord(tableStages, stageKey, stage)
		tx.putRolloutV1(r)
	}
}
