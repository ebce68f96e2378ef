package browser

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
	// After refreshDelay, waitUntil runs the periodic refresh that commonScript holds. Nothing else repeats a refresh that timed out.
	refreshDelay = 30 * time.Second
)

// page is a tab in a browser with its own profile. A script error or a violation of the
// Content Security Policy, which any request to another origin is, fails the test.
type page struct {
	*profile
	sessionURL string
}

func openPage(t *testing.T, url string) *page {
	p := &page{profile: newProfile(t)}
	p.sessionURL, _ = p.startSession()
	if p.engine == chromium {
		t.Cleanup(p.checkConsole)
	}
	p.setViewport(390, 844)
	p.runCommand("/url", object{"url": url})
	return p
}

// checkConsole finds errors also in a page that no proxy serves.
func (p *page) checkConsole() {
	entries, err := callDriver[[]struct{ Source, Message string }](http.MethodPost, p.sessionURL+"/se/log", object{"type": "browser"})
	require.NoError(p.t, err)
	for _, entry := range entries {
		assert.Equal(p.t, "network", entry.Source, entry.Message)
	}
}

func (p *page) runCommand(path string, parameters object) {
	p.t.Helper()
	_, err := callDriver[any](http.MethodPost, p.sessionURL+path, parameters)
	require.NoError(p.t, err)
}

// reloadPage avoids the command of WebDriver, which in Firefox bypasses the service worker.
func (p *page) reloadPage() {
	p.t.Helper()
	evaluateScript[bool](p, "window.setTimeout(() => location.reload()), window.isStale = true")
	p.waitUntil("!window.isStale && document.readyState === 'complete'")
}

// setViewport is exact in Chromium. The other engines resize their window, which has a minimum width.
func (p *page) setViewport(width, height int) {
	if p.engine != chromium {
		p.runCommand("/window/rect", object{"width": width, "height": height})
		p.waitUntil("new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)))")
		return
	}
	p.runCommand("/goog/cdp/execute", object{
		"cmd": "Emulation.setDeviceMetricsOverride", "params": object{"width": width, "height": height, "deviceScaleFactor": 1, "mobile": false},
	})
}

func tryScript[T any](p *page, expression string) (T, error) {
	return callDriver[T](http.MethodPost, p.sessionURL+"/execute/sync", object{"script": "return (" + expression + ");", "args": []any{}})
}

func evaluateScript[T any](p *page, expression string) T {
	p.t.Helper()
	value, err := tryScript[T](p, expression)
	require.NoError(p.t, err, expression)
	return value
}

// waitUntil continues after an error, because the page may reload meanwhile.
func (p *page) waitUntil(expression string) {
	p.t.Helper()
	refreshTime := time.Now().Add(refreshDelay)
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		isTrue, err := tryScript[bool](p, "Promise.resolve("+expression+").then(Boolean)")
		if isTrue {
			return
		}
		if time.Now().After(refreshTime) {
			refreshTime = time.Now().Add(refreshDelay)
			_, _ = tryScript[bool](p, "window.runPeriodicRefresh?.(), true")
		}
		if time.Now().After(deadline) {
			p.t.Fatalf("%s is still false (error: %v). The page has:\n%s", expression, err, p.getText("body"))
		}
	}
}

// showElement returns an expression for the element of selector. It first shows the portal's view that holds the element.
func showElement(selector string) string {
	return fmt.Sprintf(`(document.getElementById('show-' + document.querySelector(%[1]q)?.closest('[hidden]')?.id)?.click(),
		document.querySelector(%[1]q))`, selector)
}

func (p *page) getText(selector string) string {
	p.t.Helper()
	return strings.TrimSpace(evaluateScript[string](p, showElement(selector)+"?.innerText ?? ''"))
}

func (p *page) waitForText(selector, text string) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("%s?.innerText.includes(%q)", showElement(selector), text))
}

func (p *page) waitUntilStatusLacks(text string) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("!document.getElementById('status').innerText.includes(%q)", text))
}

func (p *page) countElements(selector string) int {
	p.t.Helper()
	return evaluateScript[int](p, fmt.Sprintf("document.querySelectorAll(%q).length", selector))
}

// pressKeys presses the keys together.
func (p *page) pressKeys(keys ...string) {
	p.t.Helper()
	var actions []object
	for i, key := range keys {
		actions = slices.Insert(actions, i, object{"type": "keyDown", "value": key}, object{"type": "keyUp", "value": key})
	}
	p.runCommand("/actions", object{"actions": []object{{"type": "key", "id": "keyboard", "actions": actions}}})
}

// focusWithTab reaches an element with Tab and Shift+Tab alone, as a keyboard user does.
func (p *page) focusWithTab(selector string) {
	p.t.Helper()
	const maxPressCount, positionPreceding = 100, 2
	p.waitUntil(showElement(selector))
	for range maxPressCount {
		switch position := evaluateScript[int](p, fmt.Sprintf("document.activeElement.compareDocumentPosition(%s)", showElement(selector))); {
		case position == 0:
			return
		case position&positionPreceding != 0:
			p.pressKeys(keyShift, keyTab)
		default:
			p.pressKeys(keyTab)
		}
	}
	p.t.Fatalf("%d presses of Tab do not reach %s", maxPressCount, selector)
}

// pressButtons presses each button with the keyboard, and waits for a dialog's submission to end.
func (p *page) pressButtons(selectors ...string) {
	p.t.Helper()
	for _, selector := range selectors {
		p.focusWithTab(selector)
		p.pressKeys(keyEnter)
		p.waitUntil("!document.querySelector('dialog[aria-busy]')")
	}
}

// typeText replaces the content of a text field.
func (p *page) typeText(selector, text string) {
	p.t.Helper()
	p.focusWithTab(selector)
	require.True(p.t, evaluateScript[bool](p, fmt.Sprintf("document.activeElement.select(), document.execCommand('insertText', false, %q)", text)))
}

// downloadFile presses a button, and returns the path of the file that it downloads.
func (p *page) downloadFile(selector, name string) string {
	p.t.Helper()
	if p.engine != webkit {
		p.pressButtons(selector)
		return p.waitForDownload(name)
	}
	// WebKit's browser would open a file chooser, which WebDriver cannot answer.
	evaluateScript[bool](p, `URL.createObjectURL = (blob) => { window.savedBlob = blob; },
		HTMLAnchorElement.prototype.click = function () { window.savedName = this.download; }, true`)
	p.pressButtons(selector)
	p.waitUntil(fmt.Sprintf("window.savedName === %q", name))
	path := filepath.Join(p.directory, name)
	require.NoError(p.t, os.WriteFile(path, []byte(evaluateScript[string](p, "savedBlob.text()")), 0o600))
	return path
}

// waitForDownload returns the path of the downloaded file, once it is complete.
func (p *page) waitForDownload(name string) string {
	p.t.Helper()
	path := filepath.Join(p.getDownloadDirectory(), name)
	require.Eventually(p.t, func() bool {
		// Browsers rename a complete download to the path, which Firefox first reserves with an empty file.
		info, err := os.Stat(path)
		return err == nil && info.Size() > 0
	}, waitTimeout, pollInterval)
	return path
}

// checkLayout requires that the page fits the width of a desktop and of two phones, and saves screenshots.
func (p *page) checkLayout(name string) {
	p.t.Helper()
	const fitsWidth = "[...document.querySelectorAll('html, dialog')].every((element) => element.scrollWidth <= element.clientWidth)"
	for _, size := range [][2]int{{1200, 900}, {320, 640}, {390, 844}} {
		p.setViewport(size[0], size[1])
		assert.True(p.t, evaluateScript[bool](p, fitsWidth), "%s overflows a width of %d", name, size[0])
		// WebKitWebDriver 2.50 leaves some screenshot commands unanswered.
		if directory := os.Getenv("FEDFENCE_SCREENSHOTS"); directory != "" && p.engine != webkit {
			image, err := callDriver[[]byte](http.MethodGet, p.sessionURL+"/screenshot", nil)
			require.NoError(p.t, err)
			require.NoError(p.t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%s-%s-%d.png", name, p.engine, size[0])), image, 0o644))
		}
	}
}
