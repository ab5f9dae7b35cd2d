package experiment

import (
	"testing"

	"github.com/kobaltline/twin/test/testbed"
	"github.com/kobaltline/twin/test/testsupport"
)

// Near tipping points, any change of the model's random numbers moves a few results.
const (
	verdictTolerance     = 3
	severeTolerance      = 1
	collapseTolerance    = 4
	loopTolerance        = 1
	failedShareTolerance = 0.006
)

func TestModelScoresAsWellAsItsStoredPredictions(t *testing.T) {
	const directory = "../testdata/held-out/"
	set := testsupport.RequireValue(LoadSet(directory))
	tools := testsupport.RequireValue(testbed.BuildTools(t.Context(), t.TempDir()))
	predictor := Predictor{TwinExecutable: tools.TwinExecutable, RecordingDirectory: "../testdata/recordings"}
	current := testsupport.RequireValue(set.ComputeScore(testsupport.RequireValue(predictor.PredictAll(t.Context(),
		set.Experiments))))
	stored := testsupport.RequireValue(set.ComputeScore(testsupport.RequireValue(ReadLines[Prediction](directory + PredictionsFileName))))
	testsupport.AssertEqual(t, "experiments with real runs", current.ExperimentCount, len(set.Experiments))
	if current.AgreementCount < stored.AgreementCount-verdictTolerance ||
		current.SeverePassCount > stored.SeverePassCount+severeTolerance ||
		current.Median.PredictedCollapseCount < stored.Median.PredictedCollapseCount-collapseTolerance ||
		current.Median.FalseCollapseCount > stored.Median.FalseCollapseCount+collapseTolerance ||
		current.Median.CloseLoopCount < stored.Median.CloseLoopCount-loopTolerance ||
		current.Median.MeanFailedShareError > stored.Median.MeanFailedShareError+failedShareTolerance {
		current.WriteText(t.Output())
		stored.WriteText(t.Output())
		t.Error("the first score above is clearly worse than the second, which is that of the stored predictions")
	}
}
