// Package web serves the files of the web console. They hold no cluster data: the console
// reads everything from the HTTP API with the user's token.
//
// The source is in ui/, and `npm run build` there writes assets/.
package web

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"embed"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"github.com/kobaltline/twin/api"
)

// contentSecurityPolicy allows only the console's own files and API. Requiring Trusted Types
// without allowing a policy makes the browser refuse to parse any string as HTML.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed assets
var assets embed.FS

// NewHandler serves the asset named by the path value "name", or the console's page without one.
func NewHandler() http.Handler { return gzhttp.GzipHandler(http.HandlerFunc(serveAsset)) }

func serveAsset(w http.ResponseWriter, r *http.Request) {
	name := cmp.Or(r.PathValue("name"), "index.html")
	content, err := assets.ReadFile("assets/" + name)
	if err != nil {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusNotFound)
		// A write fails only if the client has gone.
		_ = json.NewEncoder(w).Encode(map[string]any{"error": api.Errorf(api.CodeNotFound, "there is no asset %.200q", name)})
		return
	}
	header := w.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-cache")
	header.Set("ETag", fmt.Sprintf(`W/"%x"`, sha256.Sum256(content)))
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
}
