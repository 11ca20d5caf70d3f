// Package console serves the web console: static files that call the native API
// from the browser with the token of their user.
//
// The files hold no data, so they need no token. contentSecurityPolicy confines
// the page to this node and makes the browser refuse every conversion of a string
// to markup, so telemetry can only be rendered as text.
package console

import (
	"cmp"
	"embed"
	"net/http"
	"path"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/status"
)

// form-action 'none' keeps the fields of a form out of URLs even if its script fails.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var files embed.FS

// contentTypes does not depend on the mime.types of the machine, as package mime does.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
}

// Register adds the console under /console/, and a redirect to it from /.
func Register(mux *api.Mux) {
	mux.Handle("GET /{$}", api.ScopeNone, func(w http.ResponseWriter, _ *http.Request) error {
		// The location is relative, so that a proxy can serve the node under a path prefix.
		w.Header().Set("Location", "console/")
		w.WriteHeader(http.StatusFound)
		return nil
	})
	mux.Handle("GET /console/{file...}", api.ScopeNone, serveFile)
}

func serveFile(w http.ResponseWriter, r *http.Request) error {
	name := cmp.Or(r.PathValue("file"), "index.html")
	content, err := files.ReadFile("static/" + name)
	if err != nil {
		return status.Errorf(status.NotFound, "the console has no file with this path")
	}
	w.Header().Set("Content-Type", contentTypes[path.Ext(name)])
	w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	w.Header().Set("Cross-Origin-Opener-Policy", "same-origin")
	_, err = w.Write(content)
	return err
}
