// Package controllertest lets a test binary act as a correct or faulty
// controller process.
package controllertest

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/sdk"
	"github.com/kobaltline/twin/internal/model/controllers/autoscaler"
	"github.com/kobaltline/twin/internal/model/controllers/pusher"
	"github.com/kobaltline/twin/internal/model/controllers/repair"
)

const childArgument = "serve-test-controller"

// Behavior selects how the autoscaler deviates from the stock one. Repair and
// the pusher are always the stock controllers.
type Behavior string

// The behaviors.
const (
	Stock         Behavior = "stock"
	ReadsClock    Behavior = "reads-clock"
	UsesMapOrder  Behavior = "uses-map-order"
	HiddenState   Behavior = "hidden-state"
	Crashes       Behavior = "crashes"
	Hangs         Behavior = "hangs"
	PrintsGarbage Behavior = "prints-garbage"
	Panics        Behavior = "panics"
	InvalidAction Behavior = "invalid-action"
)

// ServeIfChild serves the protocol and exits if this process was started by
// GetCommand or GetExecutable. TestMain must call it first.
func ServeIfChild() {
	if len(os.Args) != 3 || os.Args[1] != childArgument {
		return
	}
	faulty := &faultyAutoscaler{behavior: Behavior(os.Args[2]), previousCPU: map[uint32]int64{}}
	if err := sdk.Serve(os.Stdin, os.Stdout, sdk.Controllers{Autoscaler: faulty, Repair: repair.Controller{}, Pusher: pusher.Controller{}}); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// GetCommand returns the command line that runs the test binary as a controller.
func GetCommand(t testing.TB, behavior Behavior) []string {
	t.Helper()
	path, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return []string{path, childArgument, string(behavior)}
}

// GetExecutable returns a script that runs GetCommand, to be pinned in a snapshot.
func GetExecutable(t testing.TB, behavior Behavior) []byte {
	t.Helper()
	command := GetCommand(t, behavior)
	return fmt.Appendf(nil, "#!/bin/sh\nexec '%s' %s %s\n", command[0], command[1], command[2])
}

type faultyAutoscaler struct {
	behavior    Behavior
	previousCPU map[uint32]controller.Millionths
}

func (a *faultyAutoscaler) Decide(input *controller.AutoscalerInput, decision *controller.Decision) error {
	modified := *input
	if previous, isKnown := a.previousCPU[input.Seed]; isKnown && a.behavior == HiddenState {
		modified.Observation.CPU = (previous + input.Observation.CPU) / 2
	}
	a.previousCPU[input.Seed] = input.Observation.CPU
	err := autoscaler.Controller{}.Decide(&modified, decision)

	switch a.behavior {
	case Stock, HiddenState:
	case ReadsClock:
		decision.Wake.AtLeast += time.Now().Unix() % 1000
	case UsesMapOrder:
		for offset := range map[int64]bool{1: true, 2: true, 3: true, 4: true, 5: true, 6: true} {
			decision.Wake.AtLeast += offset
			break
		}
	case Crashes:
		fmt.Fprintln(os.Stderr, "fatal: injected crash")
		os.Exit(7)
	case Hangs:
		time.Sleep(time.Hour)
	case PrintsGarbage:
		fmt.Println("debug: deciding")
	case Panics:
		panic("injected panic")
	case InvalidAction:
		decision.Actions = append(decision.Actions[:0], controller.Action{Kind: controller.ScaleUp, Count: 1_000_000})
	}
	return err
}
