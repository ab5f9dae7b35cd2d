package manifest

import (
	"strings"
	"testing"
)

func TestResourcesAreJudgedWithTheProcessThatUsesThem(t *testing.T) {
	const heapName = "resources.limits.memory, which the heap size reaches"
	formatContainer := func(fields string) string {
		return formatPods("", "", "resources: {requests: {cpu: 500m, memory: 1Gi}, limits: {cpu: 1, memory: 2Gi}}, "+fields)
	}
	formatExposing := func(resource string) string {
		return formatContainer("env: [{name: SIZE, valueFrom: {resourceFieldRef: {resource: " + resource + "}}}]")
	}
	plain, java := formatContainer(""), formatContainer("env: [{name: JAVA_OPTS, value: -Xmx1536m}]")
	const config = "{apiVersion: v1, kind: ConfigMap, metadata: {name: flags}, data: {JAVA_OPTS: -Xmx1536m, THREADS: '4'}}"
	configured := formatContainer("envFrom: [{configMapRef: {name: flags}}]") + config
	threaded := strings.Replace(formatContainer("env: [{name: GOMAXPROCS, valueFrom: {configMapKeyRef: {name: flags, key: THREADS}}}]"), "cpu: 1,", "cpu: 4,", 1) + config
	assertEditsNeedApprovals(t, []editCase{
		{java, "1536m", "1800m", ""},
		{java, "1536m", "4G", heapName},
		{java, "-Xmx1536m", "'-XX:MaxHeapSize=4g'", heapName},
		{java, "-Xmx1536m", "'-XX:MaxRAMPercentage=100.0'", heapName},
		{java, "-Xmx1536m", "'-XX:MaxRAMPercentage=75.0'", ""},
		{configured, "1536m", "4g", heapName},
		{configured, "2Gi", "1500Mi", heapName},
		{strings.Replace(configured, "envFrom", "env: [{name: JAVA_OPTS, value: -Xmx1g}], envFrom", 1), "1536m", "4g", ""},
		{threaded, "'4'", "'1'", "resources.limits.cpu, which exceeds GOMAXPROCS"},
		{threaded, "'4'", "'8'", ""},
		{threaded, "cpu: 4,", "cpu: 8,", "resources.limits.cpu, which exceeds GOMAXPROCS"},
		{java, "2Gi", "1500Mi", heapName},
		{strings.Replace(java, "1536m", "4g", 1), "2Gi", "3Gi", ""},
		{formatContainer("args: [--max-old-space-size=1024]"), "1024", "4096", heapName},
		{formatContainer("env: [{name: GOMEMLIMIT, value: 900MiB}]"), "900MiB", "9GiB", heapName},
		{formatContainer("env: [{name: GOMAXPROCS, value: '1'}]"), "cpu: 1,", "cpu: 4,", "resources.limits.cpu, which exceeds GOMAXPROCS"},
		{formatContainer("env: [{name: GOMAXPROCS, value: '4'}]"), "cpu: 1,", "cpu: 4,", ""},
		{formatExposing("requests.memory"), "1Gi", "256Mi", "resources.requests.memory, which the environment reads"},
		{formatExposing("limits.memory"), "1Gi", "256Mi", ""},
		{formatExposing("limits.memory"), ", memory: 2Gi", "", "resources.limits.memory, which the environment reads"},
		{plain, "1Gi", "1024m", "resources.requests.memory, which falls by over 99%"},
		{plain, "500m", "1m", "resources.requests.cpu, which falls by over 99%"},
		{plain, "500m", "50m", ""},
		{plain, "500m", "1500m", "resources.requests.cpu, which exceeds the limit"},
		{plain, "limits", "Limits", "resources.Limits.cpu, resources.Limits.memory"},
		{plain + formatObject("keda.sh/v1alpha1", "ScaledObject", "scaleTargetRef: {name: cart}, triggers: [{type: memory, metricType: Utilization}]"),
			"1Gi", "2Gi", "resources.requests.memory, to which the autoscaler's target refers"},
	})
}
