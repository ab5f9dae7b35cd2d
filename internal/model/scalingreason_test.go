package model_test

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestScalingWithoutMetricsIsNotAttributedToDemand(t *testing.T) {
	run := runChain(t, "autoscaler.min_hosts: 20", model.Fault{Kind: spec.FaultTelemetryDelay, Duration: 25 * minute})
	testsupport.AssertEqual(t, "reason", run.listActivities("web", model.RecordScaleUp)[0].Reason.String(), "missing_metrics")
}
