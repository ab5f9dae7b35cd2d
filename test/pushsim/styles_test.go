package pushsim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestNewHostGetsTheTypeOfAnAdoptedValue(t *testing.T) {
	for _, text := range []string{" no", " 22:22", " 2024-01-01", " .inf", " !ENV \"DB_URL\"", " ${MODE}", " :symbol", ` "no"`, "\n  - off\n  - \"on\"\n  - 80: yes"} {
		t.Run(text, func(t *testing.T) {
			t.Parallel()
			f, content := newFleet(t, "", 0), "mode:"+text+"\n"
			a := f.addHostWithContent("h0", "mode: old\n")
			f.pushValues("A", "mode=new", atOnce)
			a.writeContent(content)
			f.advanceTime(5)
			testsupport.RequireNoError(t, f.adoptDrift("web"))
			testsupport.AssertEqual(t, "file of the new host", f.addHostWithContent("new", "mode: old\n").readContent(), content)
			f.requireDriftedHosts("")
		})
	}
}

func TestNewHostGetsTheStyleOfMostHosts(t *testing.T) {
	f := newFleet(t, "", 0)
	for index, text := range []string{`"no"`, "no", "no"} {
		f.addHostWithContent(fmt.Sprint("h", index), "mode: "+text+"\n")
	}
	f.pushValues("A", "mode=new", atOnce)
	added := f.addHostWithContent("new", "size: 1\n")
	f.revertRollouts("A")
	testsupport.AssertEqual(t, "file of the new host", added.readContent(), "size: 1\nmode: no\n")
	testsupport.AssertEqual(t, "file of h0", f.findAgent("h0").readContent(), "mode: \"no\"\n")
}

func TestPushOfAStringThatAHostHasWithAnotherTypeIsRefused(t *testing.T) {
	for _, text := range []string{"NO", "!ENV NO"} {
		t.Run(text, func(t *testing.T) {
			t.Parallel()
			f, image := newFleet(t, "", 0), "mode: "+text+"\n"
			a := f.addHostWithContent("h0", image)
			testsupport.RequireNoError(t, f.queueRollout(newChange("A", "mode=NO", atOnce, ""), plan.Request{}))
			f.waitUntilIdle()
			f.requireStatus("A", plan.StatusRefused)
			// The refusal names this remedy, after which images still have the old spelling.
			f.pushValues("B", "mode=SE", atOnce)
			f.pushValues("C", "mode=NO", atOnce)
			added := f.addHostWithContent("new", image)
			testsupport.AssertEqual(t, "file of the new host", added.readContent(), "mode: \"NO\"\n")
			a.writeContent(image)
			a.eraseDataDirectory()
			f.advanceTime(4 * pollInterval)
			testsupport.AssertEqual(t, "file of the reimaged host", a.readContent(), "mode: \"NO\"\n")
			f.requireDriftedHosts("")
		})
	}
}

func TestNewHostGetsThePlaceholderQuotesOfTheStagedHosts(t *testing.T) {
	for first, expected := range map[string]string{"mode: 1\n": "mode: \"${MODE:-a}\"\n", "mode: ${MODE}\n": "mode: ${MODE:-a}\n"} {
		for _, image := range []string{"mode: 1\n", "mode: ${MODE}\n", "mode: ${MODE:-a}\n", "mode: \"${MODE:-a}\"\n"} {
			f := newFleet(t, "", 0)
			a := f.addHostWithContent("h0", first)
			f.pushValues("A", "mode=${MODE:-a}", atOnce)
			testsupport.AssertEqual(t, "file of the staged host", a.readContent(), expected)
			testsupport.AssertEqual(t, "file from the image "+image, f.addHostWithContent("new", image).readContent(), expected)
			f.requireDriftedHosts("")
		}
	}
}

func TestNewHostGetsTheQuotesThatAnOperatorHasAdded(t *testing.T) {
	const corrected = "mode: \"NO\"\n"
	for _, isPushedAgain := range []bool{false, true} {
		f := newFleet(t, "", 0)
		a := f.addHostWithContent("h0", "mode: NO\n")
		f.pushValues("A", "mode=SE", atOnce)
		f.revertRollouts("A")
		a.writeContent(corrected)
		if f.advanceTime(2 * pollInterval); isPushedAgain {
			f.pushValues("B", "mode=SE", atOnce)
		}
		added := f.addHostWithContent("new", "size: 1\n")
		if isPushedAgain {
			f.revertRollouts("B")
		}
		testsupport.AssertEqual(t, "files", []string{a.readContent(), added.readContent()}, []string{corrected, "size: 1\n" + corrected})
	}
}

// A push of an earlier release has left the same state: a committed value without styles, which the files have without quotes.
func TestNewHostKeepsThePlainValueThatTheOtherHostsHave(t *testing.T) {
	const content = "mode: no\n"
	f := newFleet(t, "", 0)
	a := f.addHostWithContent("h0", "mode: old\n")
	f.pushValues("A", "mode=no", atOnce)
	a.writeContent(content)
	f.advanceTime(2 * pollInterval)
	for index, image := range []string{content, "mode: old\n"} {
		testsupport.AssertEqual(t, "file from the image "+image, f.addHostWithContent(fmt.Sprint("new", index), image).readContent(), content)
	}
}

func TestNewHostKeepsAPlainValueWhileTheOtherAgentsReportNoStyles(t *testing.T) {
	const content = "mode: no\n"
	f := newFleet(t, "", 0)
	a := f.addHostWithContent("h0", "mode: old\n")
	a.omitsStyles = true
	f.advanceTime(2 * pollInterval)
	f.pushValues("A", "mode=no", atOnce)
	a.writeContent(content)
	f.advanceTime(2 * pollInterval)
	testsupport.AssertEqual(t, "file of the new host", f.addHostWithContent("new", content).readContent(), content)
}

func TestEachRevertRestoresTheQuotesThatItsRolloutHasReplaced(t *testing.T) {
	for _, values := range []string{"on off auto", "on off on off", "on off on off on off"} {
		t.Run(values, func(t *testing.T) {
			f := newFleet(t, "", 0)
			f.checkRevertedContents(f.addHostWithContent("h0", "mode: off\n"), strings.Fields(values)...)
		})
	}
}

func TestRevertsKeepTheQuotesThatAnOperatorHasAdded(t *testing.T) {
	f := newFleet(t, "", 0)
	a := f.addHostWithContent("h0", "mode: NO\n")
	f.pushValues("A", "mode=DE", atOnce)
	f.revertRollouts("A")
	a.writeContent("mode: \"NO\"\n")
	f.advanceTime(2 * pollInterval)
	f.checkRevertedContents(a, "SE", "NO")
}

// checkRevertedContents pushes each of values to the key mode, and requires that each revert restores the previous file of a.
func (f fleet) checkRevertedContents(a *agent, values ...string) {
	var contents []string
	for index, value := range values {
		contents = append(contents, a.readContent())
		f.pushValues(fmt.Sprint("R", index), "mode="+value, atOnce)
	}
	for index, content := range slices.Backward(contents) {
		f.revertRollouts(fmt.Sprint("R", index))
		testsupport.AssertEqual(f.t, fmt.Sprint("file after the revert of R", index), a.readContent(), content)
	}
}

func TestRevertRestoresTheTagOfAMapping(t *testing.T) {
	for key, text := range map[string]string{
		"mode": "mode: !Vault\n  inner: !Secret\n    path: 1\n  size: 2\n", "mode.path": "mode: !Vault\n  path: 1\n",
	} {
		f := newFleet(t, "", 0)
		a := f.addHostWithContent("h0", "size: 1\n"+text)
		f.pushValues("A", key+"=", atOnce)
		added := f.addHostWithContent("new", "size: 1\n")
		f.revertRollouts("A")
		testsupport.AssertEqual(t, "file of h0", a.readContent(), "size: 1\n"+text)
		testsupport.AssertEqual(t, "file of the new host", strings.ReplaceAll(added.readContent(), `"`, ""), "size: 1\n"+text)
	}
}

func TestNewHostIgnoresThePlainValueOfAnotherZone(t *testing.T) {
	const pushed = "mode: \"off\"\n"
	f := newFleet(t, "", 0)
	a := f.addHostWithContent("h0", "mode: auto\n")
	for _, name := range []string{"h1", "h2", "h3", "h4"} {
		other := f.addHost(checker.Host{Name: name, Service: "web", Zone: zones[1]}, nil)
		other.path += ".yaml"
		other.writeContent("mode: off\n")
	}
	f.advanceTime(2 * pollInterval)
	f.pushToZone("A", "mode=off", zones[0])
	added := f.addHostWithContent("new", "mode: auto\n")
	testsupport.AssertEqual(t, "files", []string{a.readContent(), added.readContent()}, []string{pushed, pushed})
	f.pushToZone("B", "mode=on", zones[0])
	later := f.addHostWithContent("later", "size: 1\n")
	f.revertRollouts("B")
	testsupport.AssertEqual(t, "file of the host that joined before the revert", later.readContent(), "size: 1\n"+pushed)
}

func TestRevertsRestoreTheTagOfAMappingThatWasPushedAgain(t *testing.T) {
	const content = "mode: !Vault\n  path: db\n"
	f := newFleet(t, "", 0)
	a := f.addHostWithContent("h0", content)
	f.pushValues("A", "mode=none", atOnce)
	f.pushValues("B", `mode={"path":"db"}`, atOnce)
	f.revertRollouts("B", "A")
	testsupport.AssertEqual(t, "file", a.readContent(), content)
}

func TestRevertsGiveAJoinedHostThePlainValue(t *testing.T) {
	const content = "mode: off\n"
	f := newFleet(t, "", 0)
	a := f.addHostWithContent("h0", content)
	f.pushValues("A", "mode=on", atOnce)
	f.pushValues("B", "mode=off", atOnce)
	f.pushValues("C", "mode=auto", atOnce)
	added := f.addHostWithContent("new", "size: 1\n")
	for _, id := range []string{"C", "B", "A"} {
		f.revertRollouts(id)
	}
	testsupport.AssertEqual(t, "file of h0", a.readContent(), content)
	testsupport.AssertEqual(t, "file of the new host", added.readContent(), "size: 1\n"+content)
}

func TestHostThatMissesSeveralRevertsGetsItsPlainValue(t *testing.T) {
	const content = "mode: off\n"
	f := newFleet(t, "", 0)
	f.addHostWithContent("h0", content)
	absent := f.addHostWithContent("h1", content)
	f.pushValues("A", "mode=on", atOnce)
	f.pushValues("B", "mode=off", atOnce)
	f.setHostsConnected(false, "h1")
	f.revertRollouts("B", "A")
	f.setHostsConnected(true, "h1")
	f.advanceTime(4 * pollInterval)
	testsupport.AssertEqual(t, "file of h0", f.findAgent("h0").readContent(), content)
	testsupport.AssertEqual(t, "file of the absent host", absent.readContent(), content)
}

func TestAbsentHostGetsThePlaceholderQuotesOfTheStagedHosts(t *testing.T) {
	const image = "mode: ${MODE}\n"
	f := newFleet(t, "", 0)
	a, absent := f.addHostWithContent("h0", image), f.addHostWithContent("h1", image)
	f.pushValues("A", "mode=first", atOnce)
	f.revertRollouts("A")
	f.setHostsConnected(false, "h1")
	f.pushValues("B", "mode=second", atOnce)
	a.eraseDataDirectory()
	f.advanceTime(2 * pollInterval)
	f.pushValues("C", "mode=${MODE}", atOnce)
	f.setHostsConnected(true, "h1")
	f.advanceTime(4 * pollInterval)
	testsupport.AssertEqual(t, "files", []string{a.readContent(), absent.readContent()}, slices.Repeat([]string{"mode: \"${MODE}\"\n"}, 2))
	f.requireDriftedHosts("")
}
