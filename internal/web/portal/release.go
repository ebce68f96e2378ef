package portal

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/json"
	"fmt"
	"html/template"
	"io/fs"
	"maps"
	"mime"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"

	"github.com/vuong-health-commons/fedfence/internal/web"
)

var (
	//go:embed static
	staticFiles embed.FS
	//go:embed index.html
	pageSource string
	//go:embed reload.js
	reloadScript string
	//go:embed service-worker.js
	serviceWorkerSource string
)

// serviceWorkerPaths are the paths that the pages of this release and of earlier ones register. A browser
// installs whatever its path serves. So each release adds a path, which earlier servers answer with 404,
// and no browser returns to a page that cannot use its record.
var serviceWorkerPaths = []string{"/service-worker.js", "/service-worker-3.js", "/service-worker-4.js"}

// registerRelease serves the page, its files and the service worker. The files are
// under a prefix that holds the hash of them all, so that no browser can combine the
// files of two releases, whichever servers a load balancer sends it to.
func registerRelease(mux *http.ServeMux) error {
	contents, err := readFiles(staticFiles, web.SharedFiles)
	if err != nil {
		return err
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", contents, pageSource, reloadScript))
	prefix := fmt.Sprintf("/release/%x/", hash[:8])
	paths := []string{prefix}
	for _, name := range slices.Sorted(maps.Keys(contents)) {
		paths = append(paths, prefix+name)
		mux.Handle("GET "+prefix+name, newFileHandler(path.Ext(name), contents[name], true))
	}
	page, err := buildPage(prefix, paths)
	if err != nil {
		return err
	}
	encodedPaths, err := json.Marshal(paths)
	if err != nil {
		return err
	}
	// A browser installs a new worker, and so a new cache, when this text changes.
	serviceWorker := fmt.Appendf(nil, "const PREFIX = %q;\nconst PATHS = %s;\n%s", prefix, encodedPaths, serviceWorkerSource)
	for _, workerPath := range serviceWorkerPaths {
		mux.Handle("GET "+workerPath, newFileHandler(".js", serviceWorker, false))
	}
	mux.Handle("GET /{$}", newFileHandler(".html", page, false))
	mux.Handle("GET "+prefix+"{$}", newFileHandler(".html", page, true))
	mux.Handle("GET /", http.NotFoundHandler())
	return nil
}

// readFiles returns the content of each file by its path below the release's prefix.
func readFiles(roots ...embed.FS) (map[string][]byte, error) {
	contents := map[string][]byte{}
	for _, root := range roots {
		names, err := fs.Glob(root, "*/*")
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if contents[strings.TrimPrefix(name, "static/")], err = root.ReadFile(name); err != nil {
				return nil, err
			}
		}
	}
	return contents, nil
}

// buildPage preloads every module, which saves a round trip for each level of imports.
func buildPage(prefix string, paths []string) ([]byte, error) {
	pageTemplate, err := template.New("page").Parse(pageSource)
	if err != nil {
		return nil, err
	}
	modules := slices.DeleteFunc(slices.Clone(paths), func(name string) bool { return path.Ext(name) != ".js" })
	var page bytes.Buffer
	err = pageTemplate.Execute(&page, map[string]any{"Prefix": prefix, "Modules": modules, "ReloadScript": template.JS(reloadScript)})
	return page.Bytes(), err
}

func newFileHandler(extension string, content []byte, isImmutable bool) http.Handler {
	getCompressed := sync.OnceValue(func() []byte { return compressBody(content, gzip.BestCompression) })
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", mime.TypeByExtension(extension))
		if isImmutable {
			writer.Header().Set("Cache-Control", "max-age=31536000, immutable")
		}
		_, _ = writer.Write(selectEncoding(writer, request, content, getCompressed)) // The browser has disconnected.
	})
}
