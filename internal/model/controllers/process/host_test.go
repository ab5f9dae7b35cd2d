package process

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestIdleControllersAreRemovedOnRequestAndBeyondTheirLimit(t *testing.T) {
	t.Parallel()
	host := &Host{Directory: t.TempDir()}
	openCandidate := func(index int) *Session {
		return openSession(t.Context(), t, host, snapshottest.New(t, snapshottest.Fleet{
			Services:    []snapshottest.Service{{Name: "web", HostCount: 1, CPU: 0.5}},
			ConfigYAML:  fmt.Sprintf("controllers: {autoscaler: {executable: ./custom, args: [candidate-%d]}}", index),
			Executables: map[spec.ControllerName][]byte{spec.Autoscaler: []byte("#!/bin/sh\n")},
		}))
	}
	for index := range 2 * maxIdleCount {
		openCandidate(index).Close()
	}
	openCandidate(-1)
	testsupport.AssertEqual(t, "installations", len(host.installations), maxIdleCount+1)
	host.RemoveIdleControllers(0)
	testsupport.AssertEqual(t, "installations under memory pressure", len(host.installations), 1)
}
