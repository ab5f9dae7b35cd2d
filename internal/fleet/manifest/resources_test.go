package manifest

import (
	"strings"
	"testing"
)

func buildDeployment(containers ...string) string {
	return "{apiVersion: apps/v1, kind: Deployment, metadata: {name: cart}, spec: {replicas: 4, template: {spec: {containers: [" +
		strings.Join(containers, ", ") + "]}}}}"
}

func buildContainer(name, limits string) string {
	return "{name: " + name + ", image: " + name + ", resources: {requests: {cpu: 1}, limits: {" + limits + "}}}"
}

func TestDiffComparesEachContainerWithItself(t *testing.T) {
	logs, app := buildContainer("logs", "memory: 128Mi"), buildContainer("app", "memory: 1Gi")
	smallApp := buildContainer("app", "memory: 256Mi")
	assertDiffsContain(t, []diffCase{
		{buildDeployment(logs, app), buildDeployment(smallApp), `"memory_limit":0.25}`},
		{buildDeployment(logs, app), buildDeployment(smallApp, logs), `"multiply":{"memory_limit":0.25}`},
		{buildDeployment(app), buildDeployment("{name: logs, resources: {limits: {memory: 1}}}", app),
			`"set":{"pod.containers.logs.name":"logs","pod.containers.logs.resources.limits.memory":1,"pod.lacks_cpu_request":true,`},
		{buildDeployment(app), buildDeployment(buildContainer("server", "memory: 2Gi")), `"multiply":{"memory_limit":2}`},
		{buildDeployment(logs, app), buildDeployment(buildContainer("proxy", ""), app), "do not say which is the main one"},
		{buildDeployment(logs, app), buildDeployment(buildContainer("logs", "memory: 1Gi"), app), `"set":{"pod.memory_request":2147483648,"resources.limits.memory":"1Gi"},"previous"`},
	})
}

func TestDiffMultipliesTheTargetOfAnyAutoscaler(t *testing.T) {
	large, small := buildDeployment(buildContainer("app", "cpu: 1.4")), buildDeployment(buildContainer("app", "cpu: 1"))
	byMemory := strings.NewReplacer("name: cpu", "name: memory", ", namespace: shop", "").Replace(testAutoscaler)
	assertDiffsContain(t, []diffCase{
		{large, small, `"multiply":{"autoscaler.target_cpu":1.4,"cpu_cost":1.4}}`},
		{large + byMemory, small + byMemory, `"multiply":{"autoscaler.target_cpu":1.4,"cpu_cost":1.4}}`},
		{large + testAutoscaler, large + strings.Replace(testAutoscaler, "50", "30", 1), `"multiply":{"autoscaler.target_cpu":0.6},"previous"`},
		{small, small + testAutoscaler, `"hpa.targetCPUUtilizationPercentage":50`},
	})
}

func TestDiffTranslatesProbesAsTheKubeletRunsThem(t *testing.T) {
	buildProbed := func(probe string) string { return buildDeployment("{name: app, " + probe + "}") }
	assertDiffsContain(t, []diffCase{
		{buildProbed("startupProbe: {failureThreshold: 30}"), buildProbed("startupProbe: {failureThreshold: 2}"), `"set":{"repair.startup_timeout":"20s"},"previous"`},
		{buildProbed("startupProbe: {failureThreshold: 6}, livenessProbe: {failureThreshold: 6}"),
			buildProbed("startupProbe: {failureThreshold: 2}, livenessProbe: {failureThreshold: 6}"), `"repair.failure_threshold":2`},
		{buildProbed("startupProbe: {}, livenessProbe: {}"), buildProbed("startupProbe: {periodSeconds: 2}, livenessProbe: {}"), `"repair.probe_period":"6s"`},
		{buildProbed("startupProbe: {}"), buildProbed("startupProbe: {}, livenessProbe: {}"), `"repair.startup_timeout":"0s"`},
		{buildProbed("livenessProbe: {timeoutSeconds: 5}"), buildProbed("livenessProbe: {timeoutSeconds: 0, periodSeconds: 0}"), `"set":{"repair.probe_timeout":"1s"},"previous"`},
	})
}

func TestDiffNamesTheFirstLimitsOfRunningContainers(t *testing.T) {
	app, logs := buildContainer("cart", ""), buildContainer("logs", "")
	assertDiffsContain(t, []diffCase{
		{buildDeployment(app), buildDeployment(buildContainer("cart", "cpu: 1")), `"pod.added_limits":"cart.cpu"`},
		{buildDeployment(app), buildDeployment(buildContainer("renamed", "memory: 1Gi")), `"pod.added_limits":"renamed.memory"`},
		{buildDeployment(app, logs), buildDeployment(app, buildContainer("logs", "cpu: 1, memory: 1Gi")), `"pod.added_limits":"logs.cpu, logs.memory"`},
	})
}
