package main

import (
	"encoding/json"
	"fmt"
	"testing"
)

func TestNextStepFollowsTheController(t *testing.T) {
	formatCanary := func(analysis string, weight int) string {
		return fmt.Sprintf(`{"spec": {"targetRef": {"kind": "Deployment", "name": "web"}, "analysis": {%s}}, "status": {"canaryWeight": %d}}`, analysis, weight)
	}
	formatRollout := func(steps string, index int) string {
		return fmt.Sprintf(`{"metadata": {"name": "web"}, "spec": {"strategy": {"canary": {"steps": [%s]}}}, "status": {"currentStepIndex": %d}}`, steps, index)
	}
	const steps = `{"analysis": {}}, {"setWeight": 5}, {"pause": {}}, {"analysis": {}}, {"setWeight": 30}, {"analysis": {}}`
	for _, test := range []struct {
		decoded          progression
		object, expected string
	}{
		{&flaggerCanary{}, formatCanary(`"stepWeight": 20, "maxWeight": 50`, 40), "{Deployment web} 40 60"},
		{&flaggerCanary{}, formatCanary(`"stepWeight": 20, "maxWeight": 50`, 60), "{Deployment web} 60 60"},
		{&flaggerCanary{}, formatCanary(`"stepWeight": 30`, 90), "{Deployment web} 90 100"},
		{&flaggerCanary{}, formatCanary(`"stepWeights": [1, 5, 30]`, 0), "{Deployment web} 0 1"},
		{&flaggerCanary{}, formatCanary(`"stepWeights": [1, 5, 30]`, 5), "{Deployment web} 5 30"},
		{&flaggerCanary{}, formatCanary(`"stepWeights": [1, 5, 30]`, 7), "{Deployment web} 7 100"},
		{&argoRollout{}, formatRollout(steps, 0), "{Rollout web} 0 5"},
		{&argoRollout{}, formatRollout(steps, 3), "{Rollout web} 5 30"},
		{&argoRollout{}, formatRollout(steps, 5), "{Rollout web} 30 100"},
		{&argoRollout{}, formatRollout("", 0), "{Rollout web} 0 100"},
	} {
		if err := json.Unmarshal([]byte(test.object), test.decoded); err != nil {
			t.Fatal(err)
		}
		if actual := fmt.Sprint(test.decoded.findNextStep()); actual != test.expected {
			t.Errorf("%s gives %s; expected %s", test.object, actual, test.expected)
		}
	}
}
