package gate

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/store/ledger/legacy"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

// startCertifiedAgent starts an agent of service, or restarts it, with a certificate that names its machine and certifiedServices.
func (c *testCluster) startCertifiedAgent(host, service, certifiedServices string, arguments ...string) {
	if previous := c.agents[host]; previous != nil {
		previous.Kill()
	}
	machine, _, _ := strings.Cut(host, "/")
	credentials := c.Directory.Join("host-credentials/" + host)
	c.runCommand("certificate", "issue", "--authority", c.Directory.AuthorityPath(), "--role", "agent",
		"--hosts", machine, "--services", certifiedServices, "--out", credentials)
	c.startAgent(host, service, append(arguments, "--credentials", credentials)...)
}

func (c *testCluster) waitForExcludedCount(expected int) {
	c.Helper()
	c.waitUntil("the status names the excluded hosts", func() bool {
		return strings.Count(c.runCommand("config", "show", "api"), legacy.ExclusionError) == expected
	})
}

func TestConfigWithASecretNeedsARecordingOrACertificateWithTheService(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.storeRecording(fleetConfig + "  autoscaler.api_token: {inert: true}\n")
	for _, host := range append(listHosts("api"), "early") {
		c.startCertifiedAgent(host, "api", "")
	}
	c.waitForAgents()
	id := c.completeChange("set: {db_password: hunter1, autoscaler.api_token: hunter2, mode: fast}")
	testsupport.AssertEqual(t, "UpdatedHostCount", c.getRollout(id).UpdatedHostCount, hostsPerService)

	c.startCertifiedAgent("late", "api", "")
	c.startCertifiedAgent("web-0000", "api", "")
	c.startCertifiedAgent("web-0001/controllers", "api", "", "--controller")
	c.startCertifiedAgent("api-new", "api", "web,api")
	c.startCertifiedAgent("api-controllers", "api", "api", "--controller")
	c.waitForValue("autoscaler", `{"api_token":"hunter2"}`, "api-controllers")
	c.waitUntil("the new host reloads", func() bool { return len(c.readReloads("api-new")) > 0 })
	testsupport.AssertEqual(t, "db_password", string(c.readReloads("api-new")[0].Config["db_password"]), `"hunter1"`)

	excluded := []string{"early", "late", "web-0000", "web-0001/controllers"}
	c.waitForExcludedCount(len(excluded))
	id, listedCount := c.completeChange("set: {threads: 12}"), 0
	for _, stage := range c.getRollout(id).Stages {
		for _, host := range excluded {
			listedCount += strings.Count(strings.Join(stage.Hosts, " "), host)
		}
	}
	testsupport.AssertEqual(t, "excluded hosts in stages", listedCount, 0)
	testsupport.AssertEqual(t, "excluded hosts in rollout show", strings.Count(c.runCommand("rollout", "show", id), legacy.ExclusionError), 3)
	for _, host := range excluded {
		testsupport.AssertEqual(t, "reloads of "+host, len(c.readReloads(host)), 0)
	}
}

func TestMovedHostGetsAllOfItsNewConfigOrNone(t *testing.T) {
	const host = "web-0000"
	c := startCluster(t, localcluster.Options{}, services...)
	c.completeChange("set: {db_password: hunter1, mode: fast}")
	c.runCommand("rollout", "wait", c.startRollout(c.rehearseChange("services: [web], set: {db_password: hunter2, threads: 12}", fastPlan).ID))
	c.startCertifiedAgent(host, "api", "")
	c.waitForExcludedCount(1)
	c.waitForValue("threads", "16", host)
	testsupport.AssertEqual(t, "pushed values", c.readValue(host, "db_password")+c.readValue(host, "mode"), "")
	c.startCertifiedAgent(host, "api", "api")
	c.waitForValue("mode", `"fast"`, host)
	testsupport.AssertEqual(t, "db_password", c.readValue(host, "db_password"), `"hunter1"`)
	c.waitForExcludedCount(0)
}

func TestAgentWithoutCertifiedServicesGetsOnlyTheValuesOfItsOwn(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, services...)
	c.completeChange("set: {mode: fast}")
	c.startCertifiedAgent("new", "api", "")
	c.waitForValue("mode", `"fast"`, "new")
	for _, host := range []string{"moved", "moved-twice"} {
		c.startCertifiedAgent(host, "web", "")
	}
	c.runCommand("rollout", "wait", c.startRollout(c.rehearseChange("services: [web], set: {threads: 14}", fastPlan).ID))
	c.waitForValue("threads", "14", "moved", "moved-twice")
	c.startCertifiedAgent("moved-twice", "other", "")
	c.waitUntil("the host is excluded", func() bool { return strings.Contains(c.runCommand("status"), legacy.ExclusionError) })

	excluded := []string{"web-0000", "web-0001/api", "unlisted/api", "moved", "moved-twice"}
	for _, host := range excluded {
		c.startCertifiedAgent(host, "api", "")
	}
	c.startCertifiedAgent("web-0002", "api", "", "--controller")
	excluded = append(excluded, "web-0002")
	c.waitForExcludedCount(len(excluded))
	c.completeChange("set: {banner: new}")
	for _, host := range excluded {
		testsupport.AssertEqual(t, "values of api on "+host, c.readValue(host, "mode")+c.readValue(host, "banner"), "")
	}
}

func TestCapturedSecretWithinATextReachesNoUnverifiedHost(t *testing.T) {
	const original = `"--password=hunter1"`
	c := startCluster(t, localcluster.Options{}, "api")
	for _, host := range listHosts("api") {
		c.writeHostConfig(host, `{"threads": 16, "args": `+original+`}`)
	}
	c.revertRollout(c.completeChange("set: {args: -v}"))
	c.startCertifiedAgent("verified", "api", "api")
	c.waitForValue("args", original, "verified")
	c.startCertifiedAgent("unverified", "api", "")
	c.waitUntil("the unverified host is excluded or has reloaded", func() bool {
		return len(c.readReloads("unverified")) > 0 || strings.Contains(c.runCommand("config", "show", "api"), legacy.ExclusionError)
	})
	testsupport.AssertEqual(t, "args of the unverified host", c.readValue("unverified", "args"), "")
}

func TestAnUnlistedMachineGetsNoValuesOfTheServiceThatItNames(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, services...)
	c.completeChange("set: {mode: fast}")
	c.startCertifiedAgent("new-web-host", "api", "")
	c.waitUntil("the host has the value or is excluded", func() bool {
		return c.readValue("new-web-host", "mode") != "" || strings.Contains(c.runCommand("status"), legacy.ExclusionError)
	})
	knownbug.Expect(t, "agent-reads-values-of-other-service", c.readValue("new-web-host", "mode") == `"fast"`, "the machine gets the values that are not secret")
}
