package testbed

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/kobaltline/twin/controller"
)

// controllerProcess is a stock controller that `twin controller serve` runs, spoken to in the JSON codec.
type controllerProcess struct {
	*process
	encoder *json.Encoder
	decoder *json.Decoder
}

// controllerInstance is what a controller keeps for one service.
type controllerInstance struct {
	seed  uint32
	state []byte
}

func (s *System) startController(role controller.Role) error {
	command := exec.Command(s.TwinExecutable, "controller", "serve", role.String())
	command.Env = []string{"GOMAXPROCS=1"}
	stdin, stdinError := command.StdinPipe()
	stdout, stdoutError := command.StdoutPipe()
	if err := errors.Join(stdinError, stdoutError); err != nil {
		return err
	}
	started, err := startProcess(command, filepath.Join(s.Directory, role.String()+".log"))
	s.controllers[role] = controllerProcess{started, json.NewEncoder(stdin), json.NewDecoder(stdout)}
	return err
}

// requestActions polls a controller, as a live control loop does. Wake conditions are not used.
func requestActions[S, O any](
	system *System, role controller.Role, instance *controllerInstance, settings S, observation O,
) ([]controller.Action, error) {
	if instance.seed == 0 {
		instance.seed = rand.Uint32()
	}
	input := controller.Input[S, O]{
		Now: toMillis(system.now), Seed: instance.seed, State: instance.state, Settings: settings, Observation: observation,
	}
	child := system.controllers[role]
	if err := child.encoder.Encode(map[string]any{"version": 1, "id": 1, role.String(): []any{input}}); err != nil {
		return nil, fmt.Errorf("write to the %s controller: %w", role, err)
	}
	var response struct {
		Decisions [1]struct {
			controller.Decision
			Error string
		}
	}
	if err := child.decoder.Decode(&response); err != nil {
		return nil, fmt.Errorf("read from the %s controller: %w", role, err)
	}
	decision := response.Decisions[0]
	if decision.Error != "" {
		return nil, fmt.Errorf("the %s controller refused %+v: %s", role, input, decision.Error)
	}
	instance.state = decision.State
	return decision.Actions, nil
}

func toMillis(duration Duration) controller.Millis { return time.Duration(duration).Milliseconds() }

func toMillionths(ratio float64) controller.Millionths {
	return controller.Millionths(math.Round(ratio * float64(controller.One)))
}
