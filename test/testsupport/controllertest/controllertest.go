// Package controllertest lets a test binary act as a correct or faulty
// controller process.
package controllertest

import (
	"fmt"
	"hash/crc32"
	"os"
	"testing"
	"time"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/sdk"
	"github.com/kobaltline/twin/internal/model/controllers/autoscaler"
	"github.com/kobaltline/twin/internal/model/controllers/pusher"
	"github.com/kobaltline/twin/internal/model/controllers/repair"
	"github.com/kobaltline/twin/internal/model/controllers/sandbox"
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
	// Polls is DecideByHash.
	Polls Behavior = "polls"
)

// ServeIfChild serves the protocol and exits if this process was started by
// GetCommand or GetExecutable. TestMain must call it first.
func ServeIfChild() {
	if len(os.Args) != 3 || os.Args[1] != childArgument {
		// The script of GetExecutable runs the test binary, which is outside the sandbox's default paths.
		if path, err := os.Executable(); err != nil || os.Setenv(sandbox.PathsVariable, path) != nil {
			panic("the path of the test binary is unknown")
		}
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

// DecideByHash is a polling autoscaler without any monotonicity. It reads CPU in steps of 1%, or of
// 0.1% while a host is unready. Its state counts down the polls of a cooldown.
func DecideByHash(input *controller.AutoscalerInput, decision *controller.Decision) error {
	signal := input.Observation.CPU / 10_000
	if input.Observation.Unready > 0 {
		signal = input.Observation.CPU / 1000
	}
	hash := crc32.ChecksumIEEE(fmt.Append(nil, signal, input.Observation.Unready, input.State))
	switch {
	case hash%11 == 0 && input.Observation.Total() < input.Settings.MaxHosts:
		decision.Actions = append(decision.Actions, controller.Action{Kind: controller.ScaleUp, Count: 1})
		decision.State = append(decision.State, make([]byte, hash%3)...)
	case hash%2 == 0 && len(input.State) > 0:
		decision.State = append(decision.State, input.State[1:]...)
	default:
		decision.State = append(decision.State, input.State...)
	}
	return nil
}

type faultyAutoscaler struct {
	behavior    Behavior
	previousCPU map[uint32]controller.Millionths
}

func (a *faultyAutoscaler) Decide(input *controller.AutoscalerInput, decision *controller.Decision) error {
	if a.behavior == Polls {
		return DecideByHash(input, decision)
	}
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
