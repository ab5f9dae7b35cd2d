package rehearsals

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/rehearsal/report"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// ReadDecodedRehearsal is DescribeRehearsal with decoded verdicts.
func (s *Service) ReadDecodedRehearsal(ctx context.Context, id string) (api.Rehearsal, error) {
	document, err := s.DescribeRehearsal(ctx, id)
	if err != nil {
		return api.Rehearsal{}, err
	}
	rehearsal := api.Rehearsal{
		RehearsalSummary: document.RehearsalSummary, Assessment: document.Assessment, MissingRequired: document.MissingRequired,
		OtherFailures: document.OtherFailures, Verdicts: make([]api.Verdict, len(document.Verdicts)),
	}
	for index, encoded := range document.Verdicts {
		if err := json.Unmarshal(encoded, &rehearsal.Verdicts[index]); err != nil {
			return rehearsal, api.Errorf(api.CodeInternal, "decode verdict %d of rehearsal %s: %v", index, document.ID, err)
		}
	}
	return rehearsal, nil
}

// GetOverview returns what the console shows of rehearsal id.
func (s *Service) GetOverview(ctx context.Context, id string) (overview api.RehearsalOverview, err error) {
	rehearsal, err := s.ReadDecodedRehearsal(ctx, id)
	if err != nil {
		return overview, err
	}
	err = s.addChangeContext(ctx, &rehearsal, &overview)
	if overview.Edits != nil {
		rehearsal.Edits, rehearsal.EditCount = overview.Edits, len(overview.Edits)
	}
	overview.Summary, overview.Estimates = report.SummarizeRehearsal(rehearsal), map[string]string{}
	for _, judged := range rehearsal.Verdicts {
		if judged.Estimate != nil {
			overview.Estimates[judged.Scenario] = report.FormatEstimate(*judged.Estimate)
		}
	}
	return overview, err
}

// addChangeContext fills in the fields of overview that need the change or its snapshot.
func (s *Service) addChangeContext(ctx context.Context, rehearsal *api.Rehearsal, overview *api.RehearsalOverview) error {
	var change *spec.Change
	var stored ledger.Snapshot
	var rules ledger.PolicyRules
	err := s.ledger.ReadLocal(func(view *ledger.View) error {
		record, err := rehearsalrecord.Read(view, rehearsal.ID)
		if err == nil {
			stored, _ = view.GetSnapshot(record.Snapshot)
			change, err = record.DecodeChange()
		}
		rules = view.GetPolicyRules()
		return err
	})
	if err != nil {
		return err
	}
	overview.Stages, overview.RecordingEnd = change.GetStages(), stored.RecordingEnd
	overview.ComingStages = document.PreviewStages(change, rules, s.catalog.GetRecording())
	verdicts := make([]verdict.Verdict, len(rehearsal.Verdicts))
	for index := range verdicts {
		verdicts[index] = rehearsal.Verdicts[index].Verdict
	}
	overview.Acceptances = report.ListAcceptances(change.Accept, verdicts)
	if stored.ID == "" {
		return nil
	}
	topology, err := s.catalog.GetTopology(ctx, stored.ID)
	if err != nil {
		return err
	}
	overview.Callers = listUnchangedCallers(&topology.Fleet, change.Services)
	if report.HasAllEdits(rehearsal.Assessment) {
		return nil
	}
	// The change of an earlier release may no longer resolve. The summary then counts the edits that it lacks.
	if overview.Edits, err = s.listAllEdits(ctx, topology, change); err != nil {
		s.logger.Debug("cannot resolve the edits of a rehearsal", "rehearsal", rehearsal.ID, "error", err)
	}
	return nil
}

// listAllEdits resolves the edits of change on topology, without the values that are secret there or in the newest recording.
func (s *Service) listAllEdits(ctx context.Context, topology *snapshot.Snapshot, change *spec.Change) ([]verdict.KeyEdit, error) {
	fleet, configError := s.catalog.GetRedactionConfig(ctx)
	resolved, err := s.catalog.ResolveEdits(ctx, topology, change)
	if err = cmp.Or(err, configError); err != nil {
		return nil, err
	}
	var assessment verdict.Assessment
	absent := new(spec.Value(""))
	for _, edit := range resolved.Describe(&topology.Config) {
		assessment.Edits = append(assessment.Edits, verdict.KeyEdit{
			Service: edit.Service, Zone: edit.Zone, Key: edit.Key, Old: *cmp.Or(edit.Old, absent), New: *cmp.Or(edit.New, absent),
		})
	}
	assessment.AddPreviousValues(change)
	assessment.RedactEdits(fleet)
	return report.SortEdits(&topology.Config, assessment.Edits), nil
}

func listUnchangedCallers(fleet *snapshot.Fleet, changed spec.ServiceSet) (callers []string) {
	isChanged := make([]bool, len(fleet.Services))
	for index := range fleet.Services {
		isChanged[index] = changed.Contains(fleet.Services[index].Name)
	}
	for _, call := range fleet.Calls {
		if isChanged[call.Callee] && !isChanged[call.Caller] {
			callers = append(callers, fleet.Services[call.Caller].Name)
		}
	}
	slices.Sort(callers)
	return slices.Compact(callers)
}
