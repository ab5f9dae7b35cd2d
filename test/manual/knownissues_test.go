package manual

import (
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

var (
	expectedFailure = regexp.MustCompile(`knownbug\.Expect\w*\(t, "([\w-]+)"`)
	knownIssue      = regexp.MustCompile("\\(`([\\w-]+)`\\)")
)

func TestKnownIssuesMatchExpectedFailures(t *testing.T) {
	var names []string
	testsupport.RequireNoError(t, filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == ".git"):
			return fs.SkipDir
		case entry.Name() == "run.sh" && strings.Contains(path, "knownbugs"):
			names = append(names, filepath.Base(filepath.Dir(path)))
		case strings.HasSuffix(path, "_test.go"):
			for _, match := range expectedFailure.FindAllStringSubmatch(readPage(path), -1) {
				names = append(names, match[1])
			}
		}
		return nil
	}))
	readme := readPage("../../README.md")
	for _, name := range names {
		if !strings.Contains(readme, "`"+name+"`") {
			t.Errorf("the known issues in README.md lack %s", name)
		}
	}
	_, section, _ := strings.Cut(readme, "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range knownIssue.FindAllStringSubmatch(section, -1) {
		if !slices.Contains(names, match[1]) {
			t.Errorf("the known issue %s in README.md has no expected failure", match[1])
		}
	}
}
