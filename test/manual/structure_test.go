package manual

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/testsupport"
)

var (
	localLink   = regexp.MustCompile(`\]\(([^:)#]*)(?:#([^)]*))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuation = regexp.MustCompile(`[^\w -]`)
)

func TestLinksResolve(t *testing.T) {
	for _, path := range listPages() {
		for _, link := range localLink.FindAllStringSubmatch(readPage(path), -1) {
			target, anchor := path, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(path), link[1])
			}
			if _, err := os.Stat(target); err != nil || anchor != "" && !hasAnchor(target, anchor) {
				t.Errorf("%s has the broken link %s", path, link[0])
			}
		}
	}
}

func hasAnchor(path, anchor string) bool {
	return slices.ContainsFunc(heading.FindAllStringSubmatch(readPage(path), -1), func(match []string) bool {
		return anchor == strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
	})
}

func TestArchitecturePageListsEveryPackage(t *testing.T) {
	const prefix = "github.com/kobaltline/twin/internal/"
	page := readPage(filepath.Join(repositoryRoot, "docs/architecture.md"))
	for _, path := range strings.Fields(string(testsupport.RequireValue(exec.Command("go", "list", prefix+"...").Output()))) {
		if name, _, _ := strings.Cut(strings.TrimPrefix(path, prefix), "/"); !strings.Contains(page, "`"+name+"`") {
			t.Errorf("docs/architecture.md does not list %s", name)
		}
	}
}
