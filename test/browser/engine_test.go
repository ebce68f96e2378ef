package browser

import (
	"bufio"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
)

// engine is a browser engine, and the name of the subtests that use it.
type engine string

const (
	chromium engine = "chromium"
	firefox  engine = "firefox"
	webkit   engine = "webkit"
)

// programsByEngine lists the programs that each engine needs, with its WebDriver server first.
var programsByEngine = map[engine][]string{
	chromium: {"chromedriver", "chromium"},
	firefox:  {"geckodriver", "firefox-esr"},
	webkit:   {"WebKitWebDriver", "Xvfb"},
}

// runInEachEngine runs test as one parallel subtest per engine.
func runInEachEngine(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	for name := range programsByEngine {
		t.Run(string(name), func(t *testing.T) {
			if t.Parallel(); name != chromium {
				testprogram.SkipUnlessLong(t)
			}
			requireEngine(t)
			test(t)
		})
	}
}

// requireEngine returns the engine of a subtest of runInEachEngine, or else chromium. It skips the test if a program is missing.
func requireEngine(t *testing.T) engine {
	selected := chromium
	for name := range programsByEngine {
		if slices.Contains(strings.Split(t.Name(), "/"), string(name)) {
			selected = name
		}
	}
	for _, program := range programsByEngine[selected] {
		testprogram.RequireProgram(t, program)
	}
	return selected
}

// profile is the home directory of one browser, which outlasts its restarts.
type profile struct {
	t           *testing.T
	engine      engine
	directory   string
	environment []string
}

func newProfile(t *testing.T) *profile {
	// The path of t.TempDir is too long for Chromium's Unix sockets, and its removal fails the test if an exiting browser writes.
	directory, err := os.MkdirTemp("", "browser")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	p := &profile{t, requireEngine(t), directory, []string{"HOME=" + directory, "TMPDIR=" + directory, "PATH=" + os.Getenv("PATH"), "LANG=C.UTF-8"}}
	if p.engine == webkit {
		p.environment = append(p.environment, "DISPLAY=:"+p.startDisplay(), "WEBKIT_DISABLE_DMABUF_RENDERER=1", "NO_AT_BRIDGE=1",
			"DBUS_SESSION_BUS_ADDRESS=disabled:")
	}
	return p
}

// startDisplay returns the number of a new X display, because WebKitGTK has no headless mode.
func (p *profile) startDisplay() string {
	server := exec.Command("Xvfb", "-displayfd", "1", "-nolisten", "tcp", "-noreset", "-screen", "0", "1280x1024x24")
	output, err := server.StdoutPipe()
	require.NoError(p.t, err)
	p.startProgram(server)
	number, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(p.t, err)
	return strings.TrimSpace(number)
}

// startProgram returns a function that kills the command's process group. The end of the test calls it too.
func (p *profile) startProgram(command *exec.Cmd) (killProgram func()) {
	command.Env = p.environment
	require.NoError(p.t, localcluster.StartChild(command))
	killProgram = sync.OnceFunc(func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // It may have exited.
		_ = command.Wait()
	})
	p.t.Cleanup(killProgram)
	return killProgram
}

func (p *profile) getDownloadDirectory() string { return filepath.Join(p.directory, "Downloads") }

func (p *profile) buildCapabilities() object {
	timeoutMs := waitTimeout.Milliseconds()
	capabilities := object{"acceptInsecureCerts": true, "timeouts": object{"script": timeoutMs}}
	switch p.engine {
	case chromium:
		capabilities["goog:loggingPrefs"] = object{"browser": "SEVERE"}
		capabilities["goog:chromeOptions"] = object{"binary": testprogram.RequireProgram(p.t, "chromium"), "browserStartupTimeout": timeoutMs, "args": []string{
			"headless", "no-sandbox", "disable-gpu", "disable-dev-shm-usage", "disable-component-update", "ignore-certificate-errors",
			"host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "remote-debugging-pipe", "user-data-dir=" + p.directory,
		}}
	case firefox:
		capabilities["moz:firefoxOptions"] = object{
			"binary": testprogram.RequireProgram(p.t, "firefox-esr"), "args": []string{"-headless", "-profile", p.directory},
			"prefs": object{
				"browser.download.folderList": 2, "browser.download.dir": p.getDownloadDirectory(), "browser.download.alwaysOpenPanel": false,
				"network.dns.disabled": true, "dom.ipc.processPrelaunch.enabled": false,
				// These answer the prompt for persistent storage.
				"dom.storageManager.prompt.testing": true, "dom.storageManager.prompt.testing.allow": true,
			},
		}
	}
	return capabilities
}

// startSession starts the browser under its WebDriver server. It returns the session's URL, and a function that quits both.
func (p *profile) startSession() (sessionURL string, quitBrowser func()) {
	address := reserveAddress(p.t)
	_, port, err := net.SplitHostPort(address)
	require.NoError(p.t, err)
	killDriver := p.startProgram(exec.Command(programsByEngine[p.engine][0], "--port="+port))
	waitForListener(p.t, address)
	session, err := callDriver[struct{ SessionID string }](http.MethodPost, "http://"+address+"/session",
		object{"capabilities": object{"alwaysMatch": p.buildCapabilities()}})
	require.NoError(p.t, err)
	sessionURL = "http://" + address + "/session/" + session.SessionID
	return sessionURL, func() {
		_, err := callDriver[any](http.MethodDelete, sessionURL, nil)
		require.NoError(p.t, err)
		killDriver()
	}
}

// openWithDiskStorage opens url in a browser that stores its data in the profile, and returns a function that ends the browser.
// WebKit stores nothing on disk under WebDriver, so the caller must act through a startup script.
func (p *profile) openWithDiskStorage(url string) (quitBrowser func()) {
	if p.engine == webkit {
		paths, _ := filepath.Glob("/usr/lib/*/webkit2gtk-4.1/MiniBrowser")
		require.NotEmpty(p.t, paths, "MiniBrowser of WebKitGTK 4.1 is not installed")
		return p.startProgram(exec.Command(paths[0], "--ignore-tls-errors", url))
	}
	sessionURL, quitBrowser := p.startSession()
	_, err := callDriver[any](http.MethodPost, sessionURL+"/url", object{"url": url})
	require.NoError(p.t, err)
	return quitBrowser
}
