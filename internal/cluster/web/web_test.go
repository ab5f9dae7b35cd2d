package web

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func requestAsset(name, entityTag string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
	request.SetPathValue("name", name)
	request.Header.Set("If-None-Match", entityTag)
	NewHandler().ServeHTTP(response, request)
	return response
}

func TestAssetsHaveAPolicyAndAreRevalidated(t *testing.T) {
	for name, contentType := range map[string]string{"": "html", "console.js": "javascript", "styles.css": "css", "licenses.txt": "text/plain"} {
		header := requestAsset(name, "").Header()
		if !strings.Contains(header.Get("Content-Type"), contentType) || !strings.HasPrefix(header.Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("asset %q: header %v", name, header)
		}
		if code := requestAsset(name, header.Get("ETag")).Code; code != http.StatusNotModified {
			t.Errorf("revalidation of asset %q: status %d", name, code)
		}
	}
	if code := requestAsset("missing.js", "").Code; code != http.StatusNotFound {
		t.Errorf("missing asset: status %d", code)
	}
}
