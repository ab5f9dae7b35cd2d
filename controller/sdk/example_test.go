package sdk_test

import (
	"log"
	"os"
	"strings"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/sdk"
)

// replaceUnreachable replaces unreachable hosts, and leaves the others alone.
type replaceUnreachable struct{}

func (replaceUnreachable) Decide(input *controller.RepairInput, decision *controller.Decision) error {
	for _, host := range input.Observation.Failing {
		if host.Unreachable {
			decision.Actions = append(decision.Actions, controller.Action{Kind: controller.Replace, Target: host.Host})
		}
	}
	decision.Wake.OnChange = true
	return nil
}

func ExampleServe() {
	// A real controller passes os.Stdin.
	input := strings.NewReader(`{"version":1,"id":1,"repair":[{"observation":{"failing":[{"host":4,"unreachable":true}]}}]}
{"version":1,"id":2,"pusher":[{}]}
`)
	if err := sdk.Serve(input, os.Stdout, sdk.Controllers{Repair: replaceUnreachable{}}); err != nil {
		log.Fatal(err)
	}
	// Output:
	// {"id":1,"decisions":[{"actions":[{"kind":"replace","target":4}],"wake":{"on_change":true}}]}
	// {"id":2,"decisions":[{"wake":{},"error":"this process does not implement the pusher role"}]}
}
