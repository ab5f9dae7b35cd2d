package web

import (
	_ "embed"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/input"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"

	"github.com/kobaltline/twin/test/testsupport"
)

const (
	waitTimeout = 2 * time.Minute

	desktopWidth, phoneWidth, viewportHeight = 1360, 390, 1038
)

//go:embed testdata/list-appearance-faults.js
var listAppearanceFaultsScript string

var screenshotDirectory = flag.String("screenshots", "", "write a screenshot of each page to this directory")

// recordErrorsScript keeps uncaught exceptions and policy violations across reloads.
const recordErrorsScript = `for (const name of ["error", "unhandledrejection", "securitypolicyviolation"]) {
	addEventListener(name, (event) => sessionStorage.setItem(name, event.message ?? event.reason ?? event.violatedDirective));
}`

// browserTab is a tab of headless Chromium. Every failure ends the test.
type browserTab struct {
	*rod.Page
	t testing.TB
}

func openBrowser(t testing.TB) browserTab {
	executable, found := launcher.LookPath()
	if !found {
		t.Skip("Chromium is not installed")
	}
	process := launcher.New().Bin(executable).Leakless(false).NoSandbox(os.Geteuid() == 0).
		Set("disable-gpu").Set("disable-quic").Set("disable-component-update").Set("no-proxy-server").Set("hide-scrollbars").
		Set("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
	controlURL, err := process.Launch()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(process.Cleanup)
	t.Cleanup(process.Kill)
	browser := rod.New().ControlURL(controlURL).WithPanic(func(cause any) { t.Fatal(cause) }).MustConnect()
	// The test cluster's certificate authority is not in the browser's trust store.
	page := browser.MustIgnoreCertErrors(true).MustPage().MustSetViewport(desktopWidth, viewportHeight, 1, false)
	page.MustEvalOnNewDocument(recordErrorsScript)
	t.Cleanup(func() {
		if recorded := page.MustEval(`() => JSON.stringify(sessionStorage)`).Str(); recorded != "{}" {
			t.Errorf("browser errors: %s", recorded)
		}
	})
	return browserTab{page, t}
}

// waitUntil polls a JavaScript predicate.
func (b browserTab) waitUntil(predicate string, arguments ...any) {
	b.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !b.MustEval(predicate, arguments...).Bool(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("timeout waiting for %s with arguments %v; the page shows:\n%s", predicate, arguments, b.MustElement("body").MustText())
		}
	}
}

func (b browserTab) waitForText(selector, text string) {
	b.t.Helper()
	b.waitUntil(`(selector, text) => [...document.querySelectorAll(selector)].some((element) => element.textContent.includes(text))`, selector, text)
}

func (b browserTab) waitForCount(selector string, count int) {
	b.t.Helper()
	b.waitUntil(`(selector, count) => document.querySelectorAll(selector).length === count`, selector, count)
}

// clickText clicks the first link or enabled button whose text matches pattern.
func (b browserTab) clickText(pattern string) {
	b.Timeout(waitTimeout).MustElementR("a, button:enabled", pattern).MustClick()
}

func (b browserTab) enterText(selector, text string) *rod.Element {
	return b.Timeout(waitTimeout).MustElement(selector).MustSelectAllText().MustInput(text)
}

func (b browserTab) loadURL(url string) {
	// A navigation before the load event would replace the page's entry in the history.
	b.waitUntil(`() => document.readyState === "complete"`)
	waitForNavigation := b.Timeout(waitTimeout).WaitEvent(&proto.PageDomContentEventFired{})
	// A new query makes the browser load the page again, also if only the fragment differs.
	b.MustEval(`(address) => { const url = new URL(address); url.search = Math.random(); setTimeout(() => location.assign(url)); }`, url)
	waitForNavigation()
}

// confirmAction clicks a button, and confirms its dialog.
func (b browserTab) confirmAction(pattern string) {
	b.clickText(pattern)
	b.clickText("^Confirm$")
}

// activateByKeyboard presses Tab until the focused element has text, and then Enter.
func (b browserTab) activateByKeyboard(text string) {
	b.t.Helper()
	const maxKeyCount = 100
	b.waitForText("a, button:enabled", text)
	for range maxKeyCount {
		if b.MustEval(`() => document.activeElement.textContent`).Str() == text {
			b.Keyboard.MustType(input.Enter)
			return
		}
		b.Keyboard.MustType(input.Tab)
	}
	b.t.Fatalf("%d presses of Tab do not reach %q", maxKeyCount, text)
}

// checkAppearance checks the page on a phone in the dark theme, and on a desktop in the light one.
func (b browserTab) checkAppearance(name string) {
	b.t.Helper()
	for _, device := range []struct {
		suffix, colorScheme string
		width               int
	}{{"-phone", "dark", phoneWidth}, {"", "light", desktopWidth}} {
		media := proto.EmulationSetEmulatedMedia{Features: []*proto.EmulationMediaFeature{{Name: "prefers-color-scheme", Value: device.colorScheme}}}
		testsupport.RequireNoError(b.t, media.Call(b))
		b.MustSetViewport(device.width, viewportHeight, 1, false)
		if faults := b.MustEval(listAppearanceFaultsScript).Arr(); len(faults) > 0 {
			b.t.Errorf("page %s at %d px: %v", name, device.width, faults)
		}
		b.saveScreenshot(name + device.suffix)
	}
}

func (b browserTab) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		b.MustScreenshotFullPage(filepath.Join(*screenshotDirectory, name+".png"))
	}
}
