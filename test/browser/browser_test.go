package browser

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/network"
	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
)

// page is a tab in a browser with its own profile. A script error, a violation
// of the Content Security Policy, or a request to another origin fails the test.
type page struct {
	t                 *testing.T
	ctx               context.Context
	downloadDirectory string
}

func findChromium(t *testing.T) string {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("FEDFENCE_REQUIRE_DEPENDENCIES") == "" {
		t.Skip("chromium is not on PATH")
	}
	require.NoError(t, err)
	return path
}

func openPage(t *testing.T, url string) *page {
	options := append(slices.Clone(chromedp.DefaultExecAllocatorOptions[:]), chromedp.ExecPath(findChromium(t)), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.StartTimeout(waitTimeout))
	allocatorCtx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(allocatorCtx)
	p := &page{t: t, ctx: ctx, downloadDirectory: t.TempDir()}
	var observers sync.WaitGroup
	t.Cleanup(func() {
		closeTab()
		stopBrowser()
		observers.Wait()
	})
	require.NoError(t, chromedp.Do(ctx))
	messages, requests := chromedp.Console(ctx), chromedp.Events(ctx, network.RequestWillBeSent)
	observers.Go(func() {
		for message, err := range messages {
			isFailedRequest := strings.HasPrefix(message.Text, "Failed to load resource")
			if err == nil && (message.Type == chromedp.ConsoleException || message.Type == chromedp.ConsoleError && !isFailedRequest) {
				t.Errorf("console has %s: %s", message.Type, message.Text)
			}
		}
	})
	origin, _, _ := strings.Cut(url, "/#")
	observers.Go(func() {
		for request, err := range requests {
			if err == nil && !strings.HasPrefix(strings.TrimPrefix(request.Request.URL, "blob:"), origin+"/") {
				t.Errorf("page requested %s, expected only %s", request.Request.URL, origin)
			}
		}
	})
	_, err := chromedp.CallBrowser(ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: p.downloadDirectory})
	require.NoError(t, err)
	p.runActions(chromedp.EmulateViewport(390, 844), chromedp.Navigate(url))
	return p
}

func (p *page) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, waitTimeout)
	defer cancel()
	require.NoError(p.t, chromedp.Do(ctx, actions...))
}

func evaluateScript[T any](p *page, expression string) T {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, waitTimeout)
	defer cancel()
	value, err := chromedp.Run(ctx, chromedp.Evaluate[T](expression, chromedp.EvalAwaitPromise))
	require.NoError(p.t, err, expression)
	return value
}

// addStartupScript runs source before the scripts of every later page load.
func (p *page) addStartupScript(source string) {
	p.t.Helper()
	_, err := chromedp.Call(p.ctx, cdppage.AddScriptToEvaluateOnNewDocument, cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: source})
	require.NoError(p.t, err)
}

func (p *page) waitUntil(expression string) {
	p.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !evaluateScript[bool](p, "Promise.resolve("+expression+").then(Boolean)"); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			p.t.Fatalf("%s is still false. The page has:\n%s", expression, p.getText("body"))
		}
	}
}

func (p *page) getText(selector string) string {
	p.t.Helper()
	return evaluateScript[string](p, fmt.Sprintf("document.querySelector(%q)?.innerText ?? ''", selector))
}

func (p *page) waitForText(selector, text string) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("document.querySelector(%q)?.innerText.includes(%q)", selector, text))
}

func (p *page) countElements(selector string) int {
	p.t.Helper()
	return evaluateScript[int](p, fmt.Sprintf("document.querySelectorAll(%q).length", selector))
}

// focusWithTab reaches an element with the Tab key alone, as a keyboard user does.
func (p *page) focusWithTab(selector string) {
	p.t.Helper()
	const maxPressCount = 100
	p.waitUntil(fmt.Sprintf("document.querySelector(%q)", selector))
	for pressCount := 0; !evaluateScript[bool](p, fmt.Sprintf("document.activeElement.matches(%q)", selector)); pressCount++ {
		require.Less(p.t, pressCount, maxPressCount, "Tab does not reach %s", selector)
		p.runActions(chromedp.KeyEvent(kb.Tab))
	}
}

func (p *page) pressButtons(selectors ...string) {
	p.t.Helper()
	for _, selector := range selectors {
		p.focusWithTab(selector)
		p.runActions(chromedp.KeyEvent(kb.Enter))
	}
}

func (p *page) typeText(selector, text string) {
	p.t.Helper()
	p.focusWithTab(selector)
	evaluateScript[bool](p, "document.activeElement.select(), true")
	p.runActions(chromedp.KeyEvent(text))
}

// waitForDownload returns the path of the downloaded file that matches pattern.
func (p *page) waitForDownload(pattern string) string {
	p.t.Helper()
	var paths []string
	require.Eventually(p.t, func() bool {
		paths, _ = filepath.Glob(filepath.Join(p.downloadDirectory, pattern))
		unfinished, _ := filepath.Glob(filepath.Join(p.downloadDirectory, "*.crdownload"))
		return len(paths) > 0 && len(unfinished) == 0
	}, waitTimeout, pollInterval)
	return paths[0]
}

// checkLayout requires that the page fits the width of a desktop and of two phones, and saves screenshots.
func (p *page) checkLayout(name string) {
	p.t.Helper()
	for _, size := range [][2]int64{{1200, 900}, {320, 640}, {390, 844}} {
		p.runActions(chromedp.EmulateViewport(size[0], size[1]))
		assert.True(p.t, evaluateScript[bool](p, "[...document.querySelectorAll('html, dialog')].every((element) => element.scrollWidth <= element.clientWidth)"),
			"%s overflows a width of %d", name, size[0])
		if directory := os.Getenv("FEDFENCE_SCREENSHOTS"); directory != "" {
			capture := chromedp.FullScreenshot(100)
			if p.countElements("dialog") > 0 {
				capture = chromedp.CaptureScreenshot()
			}
			image, err := chromedp.Run(p.ctx, capture)
			require.NoError(p.t, err)
			require.NoError(p.t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%s-%d.png", name, size[0])), image, 0o644))
		}
	}
}
