package manual

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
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

func TestIndexLinksToEveryPage(t *testing.T) {
	directory := filepath.Join(repositoryRoot, "docs")
	index := readPage(filepath.Join(directory, "README.md"))
	for _, path := range testsupport.RequireValue(fs.Glob(os.DirFS(directory), "*/*.md")) {
		if !strings.Contains(index, "]("+path+")") {
			t.Errorf("docs/README.md has no link to %s", path)
		}
	}
}

func hasAnchor(path, anchor string) bool {
	return slices.ContainsFunc(heading.FindAllStringSubmatch(readPage(path), -1), func(match []string) bool {
		return anchor == strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
	})
}
