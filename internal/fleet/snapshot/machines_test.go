package snapshot_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
)

const machineRows, instanceRows = "machine,zone,rack,capacity\nm1,a,r1,8\nm2,b,r2,16\n", "host,service,zone,machine,request\nh1,web,a,m1,1\nh2,web,b,,2\n"

func buildMachineFleet(t *testing.T, machines, hosts string) (*snapshot.Snapshot, error) {
	directory, samples := t.TempDir(), "timestamp,h1,h2\n"
	for index := range 72 {
		samples += fmt.Sprintf("%d,0.5,0.5\n", 1767225600+300*index)
	}
	for name, content := range map[string]string{"machines.csv": machines, "hosts.csv": hosts, "telemetry.csv": samples} {
		if content != "" {
			testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
		}
	}
	built, _, err := snapshot.Build(t.Context(), directory)
	return built, err
}

func TestMachinesSurviveStorage(t *testing.T) {
	built := testsupport.RequireValue(buildMachineFleet(t, machineRows, instanceRows))
	opened := testsupport.RequireValue(snapshot.Open(t.Context(), built.ID, built.FetchChunk))
	expected := []snapshot.Host{{Name: "m1", Rack: "r1", Capacity: 8 * spec.One}, {Name: "m2", Zone: 1, Rack: "r2", Capacity: 16 * spec.One}}
	web := opened.Services[0]
	if !reflect.DeepEqual(opened.Machines, expected) || web.Request != spec.One*3/2 || web.Slots[0].MachineNumber != 1 || web.Slots[0].Rack != "r1" || web.Slots[1].MachineNumber != 0 {
		t.Errorf("the snapshot has the machines %+v, the request %v and the slots %+v", opened.Machines, web.Request, web.Slots)
	}
	resized := testsupport.RequireValue(buildMachineFleet(t, strings.Replace(machineRows, ",8", ",9", 1), instanceRows))
	if resized.RecordingDigest == built.RecordingDigest {
		t.Error("the recording digest does not cover the machines")
	}
	without := testsupport.RequireValue(buildMachineFleet(t, "", strings.Replace(instanceRows, ",,2", ",,n/a", 1)))
	if built.Manifest.FormatVersion != 4 || without.Manifest.FormatVersion != 3 || without.HasMachines() {
		t.Errorf("the format versions with and without machines are %d and %d", built.Manifest.FormatVersion, without.Manifest.FormatVersion)
	}
}

func TestInvalidMachinesNameTheirCause(t *testing.T) {
	for expected, files := range map[string][2]string{
		`machines.csv:4: duplicate machine "m1"`:              {machineRows + "m1,a,r1,8\n", instanceRows},
		`machines.csv:4: capacity of machine "m3" is empty`:   {machineRows + "m3,a,r1,\n", instanceRows},
		`required column "capacity" is missing`:               {"machine,zone\nm1,a\n", instanceRows},
		`no row below the header has a machine`:               {"machine,zone,capacity\n", instanceRows},
		`hosts.csv:4: machine "m9" of host "h3" is not in`:    {machineRows, instanceRows + "h3,web,a,m9,1\n"},
		`hosts.csv:4: host "h3" is in zone "a"`:               {machineRows, instanceRows + "h3,web,a,m2,1\n"},
		`hosts.csv:4: zone "c" of host "h3" has no machine`:   {machineRows, instanceRows + "h3,web,c,,1\n"},
		`hosts.csv:4: host "h3" has no service; a fleet with`: {machineRows, instanceRows + "h3,,a,,1\n"},
		`hosts.csv:4: request of host "h3" is 0`:              {machineRows, instanceRows + "h3,web,a,m1,0\n"},
	} {
		_, err := buildMachineFleet(t, files[0], files[1])
		if _, isInputError := errors.AsType[*spec.InputError](err); !isInputError || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v; expected %s", err, expected)
		}
	}
}

func TestGeneratedDirectoryHasTheGeneratedMachines(t *testing.T) {
	directory := t.TempDir()
	for _, machineCount := range []int{9, 0} { // The second fleet replaces the first.
		options := generator.Options{Profile: generator.ProfileBusy, HostCount: 60, ServiceCount: 6, MachineCount: machineCount, Interval: 5 * time.Minute, End: time.Unix(1767614400, 0)}
		testsupport.RequireNoError(t, testsupport.RequireValue(generator.Generate(t.Context(), options)).WriteDirectory(t.Context(), directory, "telemetry.csv"))
		built, _, err := snapshot.Build(t.Context(), directory)
		testsupport.RequireNoError(t, err)
		if expected := testsupport.RequireValue(generator.GenerateSnapshot(t.Context(), options)); built.ID != expected.ID || len(built.Machines) != machineCount {
			t.Errorf("the directory has %d machines and the ID %s; expected %d and %s", len(built.Machines), built.ID, machineCount, expected.ID)
		}
	}
}
