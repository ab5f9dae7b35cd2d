package web

import (
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"
)

const waitTimeout = 2 * time.Minute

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
	page := browser.MustIgnoreCertErrors(true).MustPage().MustSetViewport(1360, 1038, 1, false)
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
	waitForNavigation := b.Timeout(waitTimeout).WaitEvent(&proto.PageDomContentEventFired{})
	// A new query makes the browser load the page again, also if only the fragment differs.
	b.MustEval(`(address) => { const url = new URL(address); url.search = Math.random(); setTimeout(() => location.assign(url)); }`, url)
	waitForNavigation()
}

func (b browserTab) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		b.MustScreenshot(filepath.Join(*screenshotDirectory, name+".png"))
		b.MustScreenshotFullPage(filepath.Join(*screenshotDirectory, name+"-full.png"))
	}
}
