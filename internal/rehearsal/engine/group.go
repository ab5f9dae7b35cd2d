package engine

import (
	"github.com/kobaltline/twin/internal/distributed"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// PredictedLimits applies to a run that a log predicts. A shard of a large fleet saves and restores its state in the time of several
// rounds, and processes MaxRoundWords in about that of one. journal/predicted-groups.md has the measurements.
var PredictedLimits = timewarp.Limits{MinWindow: 16, MaxRoundWords: 16 << 10}

// Group is a set of workers that all hold the log of one run, which predicts the messages of a candidate.
type Group struct {
	// Peers lists the members other than this worker.
	Peers []string
	// Engine.FindLog returns a log with the messages of Log on each of Peers, for LogID.
	Log   *Log
	LogID string
	// Release is called when the run has ended.
	Release func()
}

// takeGroup returns nil unless the run is a candidate that needs only its result, and Options.TakeGroup has a group.
func (r *run) takeGroup() *Group {
	options := &r.options
	if options.TakeGroup == nil || r.spec.Change == nil || options.KeepLog || options.RequireLog || !options.AllowsLogs() || r.fleet.IsDivided() {
		return nil
	}
	return options.TakeGroup()
}

// executeOnGroup gives each member one shard. The run takes no checkpoint, which would cost a large part of its time.
func (r *run) executeOnGroup() (_ distributed.Outcome, shardCount int, _ error) {
	defer r.group.Release()
	r.hostingPeers, shardCount = r.group.Peers, 1+len(r.group.Peers)
	config := distributed.RunConfig{Account: r.options.Account, GetPriority: r.options.GetPriority, DisableRebalancing: true}
	config.Settings.Limits = PredictedLimits
	outcome, err := r.executeShards(config, shardCount)
	return outcome, shardCount, err
}
