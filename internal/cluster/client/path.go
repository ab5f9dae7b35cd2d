package client

import (
	"net/url"
	"strings"

	"github.com/kobaltline/twin/api"
)

// EscapeSegment escapes an ID or a name for a path. url.PathEscape keeps . and .., which a server resolves to another endpoint.
func EscapeSegment(name string) string {
	if name == "." || name == ".." {
		return strings.Repeat("%2E", len(name))
	}
	return url.PathEscape(name)
}

// checkRehearsalID refuses the ID whose path is that of GET /v1/rehearsals/search.
func checkRehearsalID(id string) error {
	if id == "search" {
		return api.Errorf(api.CodeNotFound, "no rehearsal has the ID %q", id)
	}
	return nil
}
