package pushsim

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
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
