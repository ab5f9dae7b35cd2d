package engine

import (
	"errors"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestRunIsDifferentialUnlessItSpreads(t *testing.T) {
	wide, narrow := newTestRun(), newTestRun()
	narrow.Change = spec.NewChange(spec.ServiceSet{Names: getTestFleet().Snapshot.ServiceNames()[:1]}, spec.Edit{})
	control := executeChecked(t, &Engine{}, ToControl(wide), Options{KeepLog: true, ClaimCores: func(maxCount int) int { return maxCount }})

	stats := executeChecked(t, &Engine{}, narrow, Options{Base: control.Log}).Stats
	if stats.Engine != Differential || stats.EventsExecuted > stats.EventsCommitted/100 || stats.EventsExecuted+stats.EventsReused != stats.EventsCommitted {
		t.Errorf("an inert change of one service has stats %+v; expected a differential run of that service", stats)
	}
	if stats := executeChecked(t, &Engine{}, wide, Options{Base: control.Log}).Stats; stats.Engine == Differential || stats.EventsReused != 0 {
		t.Errorf("a fleet-wide change has stats %+v; expected a full run", stats)
	}

	errStop := errors.New("stop")
	_, err := new(Engine).Execute(t.Context(), getTestFleet(), narrow, Options{Base: control.Log, Yield: func() error { return errStop }})
	testsupport.RequireError(t, err, errStop)
}
