package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

func TestNextStepFollowsTheController(t *testing.T) {
	formatCanary := func(analysis string, weight int) string {
		return fmt.Sprintf(`{"spec": {"targetRef": {"kind": "Deployment", "name": "web"}, "analysis": {%s}}, "status": {"canaryWeight": %d}}`, analysis, weight)
	}
	formatRollout := func(steps string, index int) string {
		return fmt.Sprintf(`{"metadata": {"name": "web"}, "spec": {"replicas": 8, "strategy": {"canary": {"steps": [%s]}}}, "status": {"currentStepIndex": %d}}`, steps, index)
	}
	const steps = `{"analysis": {}}, {"setWeight": 5}, {"pause": {}}, {"analysis": {}}, {"setWeight": 30}, {"analysis": {}}`
	const unknown = "twin cannot measure the pods and traffic of step 1 of Rollout web; remove that step"
	formatGated := func(steps string) string {
		const gate = `{"analysis": {"templates": [{"templateName": "gate"}]}}`
		return formatRollout(gate+", "+steps+", "+gate, 0)
	}
	for _, test := range []struct {
		decoded          progression
		object, expected string
	}{
		{&flaggerCanary{}, formatCanary(`"stepWeight": 20, "maxWeight": 50`, 40), "{Deployment web} 40 60, 0 0"},
		{&flaggerCanary{}, formatCanary(`"stepWeight": 20, "maxWeight": 50`, 60), "{Deployment web} 60 60, 0 0"},
		{&flaggerCanary{}, formatCanary(`"stepWeight": 30`, 90), "{Deployment web} 90 100, 0 0"},
		{&flaggerCanary{}, formatCanary(`"stepWeights": [1, 5, 30]`, 0), "{Deployment web} 0 1, 0 0"},
		{&flaggerCanary{}, formatCanary(`"stepWeights": [1, 5, 30]`, 5), "{Deployment web} 5 30, 0 0"},
		{&flaggerCanary{}, formatCanary(`"stepWeights": [1, 5, 30]`, 7), "{Deployment web} 7 100, 0 0"},
		{&flaggerCanary{}, formatCanary(`"iterations": 10`, 0), "{Deployment web} 0 100, 0 0"},
		{&flaggerCanary{}, formatCanary(`"stepWeight": 5, "mirror": true, "mirrorWeight": 40`, 0), "{Deployment web} 0 40, 0 0"},
		{&flaggerCanary{}, formatCanary(`"stepWeight": 100, "maxWeight": 1000`, 200), "{Deployment web} 20 30, 0 0"},
		{&argoRollout{}, formatRollout(steps, 0), "{Rollout web} 0 5, 0 1"},
		{&argoRollout{}, formatRollout(steps, 3), "{Rollout web} 5 30, 1 3"},
		{&argoRollout{}, formatRollout(steps, 5), "{Rollout web} 30 100, 3 8"},
		{&argoRollout{}, formatRollout("", 0), "{Rollout web} 0 100, 0 8"},
		{&argoRollout{}, formatGated(`{"setWeight": 5}, {"pause": {}}, {"setWeight": 50}`), "{Rollout web} 0 50, 0 4"},
		{&argoRollout{}, formatGated(`{"setWeight": 5}, {"analysis": {"templates": [{"templateName": "latency"}]}}, {"setWeight": 50}`), "{Rollout web} 0 50, 0 4"},
		{&argoRollout{}, formatGated(`{"setCanaryScale": {"weight": 100}}`), "{Rollout web} 0 0, 0 8"},
		{&argoRollout{}, formatGated(`{"setCanaryScale": {"replicas": 2}}, {"setWeight": 90}`), "{Rollout web} 0 90, 0 2"},
		{&argoRollout{}, formatGated(`{"setCanaryScale": {"replicas": 2}}, {"setWeight": 90}, {"setCanaryScale": {"matchTrafficWeight": true}}`), "{Rollout web} 0 90, 0 8"},
		{&argoRollout{}, formatGated(`{"experiment": {"templates": [{"specRef": "canary", "weight": 50}, {"specRef": "stable", "weight": 50}]}}`), "{Rollout web} 0 50, 0 1"},
		{&argoRollout{}, formatGated(`{"setMirrorRoute": {"match": [{}], "percentage": 35}}, {"setHeaderRoute": {"name": "removed"}}`), "{Rollout web} 0 35, 0 0"},
		{&argoRollout{}, strings.Replace(formatGated(`{"setWeight": 50}`), `"steps"`, `"trafficRouting": {"maxTrafficWeight": 1000}, "steps"`, 1), "{Rollout web} 0 5, 0 1"},
		{&argoRollout{}, formatGated(`{"setHeaderRoute": {"match": [{}]}}`), unknown},
		{&argoRollout{}, formatGated(`{"plugin": {"name": "any"}}`), unknown},
	} {
		if err := json.Unmarshal([]byte(test.object), test.decoded); err != nil {
			t.Fatal(err)
		}
		step, err := measureStep(test.decoded)
		actual := fmt.Sprintf("%v %d %d, %d %d", test.decoded.getWorkload(), step.FromPercent, step.ToPercent, step.FromPodCount, step.ToPodCount)
		if err != nil {
			actual = err.Error()
		}
		if actual != test.expected {
			t.Errorf("%s gives %s; expected %s", test.object, actual, test.expected)
		}
	}
}
