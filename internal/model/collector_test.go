package model_test

import (
	"testing"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/sequential"
)

func TestTruncatedRecordsGiveNoResult(t *testing.T) {
	fleet := newChainFleet(t, "")
	outcome, err := sequential.Execute(fleet.newSimulation(model.RunSpec{}, model.Options{}), nil)
	checkError(t, err)
	records := outcome.Records[0]
	for length := range len(records) + 1 {
		_, err := model.BuildResult(fleet.Prepared, sim.Outcome{Records: [][]byte{records[:length]}})
		if (err == nil) != (length == len(records)) {
			t.Fatalf("BuildResult of %d of %d bytes returned the error %v", length, len(records), err)
		}
	}
}
