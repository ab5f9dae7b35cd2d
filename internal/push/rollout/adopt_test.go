package rollout

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestPlatformAdoptsTheValueOfMostHosts(t *testing.T) {
	recording, configs, services := &Recording{}, map[string]ServiceConfig{}, []string{"api", "db", "web"}
	for _, service := range services {
		recording.AddMember(Member{Name: service + "-0", Service: service})
	}
	var adoptedKeys [][]string
	for _, service := range services {
		adoption := Adoption{Service: service}
		adoption.Committed = []Setting{{Key: "mode", Value: "1"}, {Key: "platform.provision_time", Value: `"30m"`}}
		platform := adoption.PlanPlatform(recording, func(service string) ServiceConfig { return configs[service] })
		adoptedKeys, configs[service] = append(adoptedKeys, platform.Keys), adoption.ServiceConfig
		if len(platform.Keys) > 0 {
			configs[""] = platform.ServiceConfig
		}
	}
	testsupport.AssertEqual(t, "keys of the platform", fmt.Sprint(adoptedKeys), "[[] [platform.provision_time] []]")
}
