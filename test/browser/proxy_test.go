package browser

import (
	"bytes"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
)

// commonScript sends each script error and each violation of the Content Security Policy to the proxy.
// It defines importModule, because in Firefox a WebDriver script would import separate instances of the modules.
// The portal's periodic refresh runs only through runPeriodicRefresh, so that a test's speed does not decide what the page knows.
const commonScript = `window.importModule = (name) => import(new URL(name, document.querySelector('script[type=module]').src));
window.setTimeout = new Proxy(setTimeout, { apply(target, _, parameters) {
	if (!(parameters[1] >= 15000 && /sleep.*\n.*startPortal/.test(new Error().stack))) return target(...parameters);
	window.runPeriodicRefresh = parameters[0];
} });
for (const type of ['error', 'unhandledrejection', 'securitypolicyviolation']) {
	addEventListener(type, (event) => navigator.sendBeacon('/test/error', [type, event.message, event.reason, event.blockedURI].join(' ')));
}
`

type interceptor func(writer http.ResponseWriter, request *http.Request, portal http.Handler)

// proxy terminates TLS in front of the portal. It adds a startup script to the page, for which WebDriver has no command.
type proxy struct {
	*httptest.Server
	// startupScript runs before the page's own scripts, in every browser.
	startupScript atomic.Pointer[string]
	interceptor   atomic.Pointer[interceptor]
}

func startProxy(t *testing.T, portalAddress string) *proxy {
	portal := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: portalAddress})
	portal.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	portal.ModifyResponse = insertStartupScript
	p, mux := new(proxy), http.NewServeMux()
	p.setStartupScript("")
	mux.HandleFunc("/test/startup.js", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/javascript")
		writer.Header().Set("Cache-Control", "no-store")
		_, _ = io.WriteString(writer, commonScript+*p.startupScript.Load())
	})
	mux.HandleFunc("/test/error", func(_ http.ResponseWriter, request *http.Request) {
		message, _ := io.ReadAll(request.Body)
		t.Errorf("page reports: %s", message)
	})
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/") {
			request.Header.Del("Accept-Encoding") // insertStartupScript needs the plain text.
		}
		if intercept := p.interceptor.Load(); intercept != nil {
			(*intercept)(writer, request, portal)
		} else {
			portal.ServeHTTP(writer, request)
		}
	})
	p.Server = httptest.NewUnstartedServer(mux)
	p.EnableHTTP2, p.Config.ErrorLog = true, log.New(io.Discard, "", 0)
	p.StartTLS()
	t.Cleanup(p.Close)
	return p
}

func (p *proxy) setStartupScript(source string)       { p.startupScript.Store(&source) }
func (p *proxy) setInterceptor(intercept interceptor) { p.interceptor.Store(&intercept) }

func insertStartupScript(response *http.Response) error {
	if !strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") {
		return nil
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	page = bytes.Replace(page, []byte("<title>"), []byte(`<script src="/test/startup.js"></script><title>`), 1)
	response.Body = io.NopCloser(bytes.NewReader(page))
	response.Header.Del("Content-Length")
	return err
}

// recordResponse returns the portal's uncompressed response, and writes only its header.
func recordResponse(writer http.ResponseWriter, request *http.Request, portal http.Handler) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	request.Header.Del("Accept-Encoding")
	portal.ServeHTTP(response, request)
	maps.Copy(writer.Header(), response.Header())
	writer.WriteHeader(response.Code)
	return response
}

// peekBody returns the request's body, and leaves it readable.
func peekBody(request *http.Request) string {
	body, _ := io.ReadAll(request.Body) // The portal refuses a truncated body.
	request.Body = io.NopCloser(bytes.NewReader(body))
	return string(body)
}
