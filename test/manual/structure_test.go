package manual

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

var (
	localLink       = regexp.MustCompile(`\]\(([^:)#]*)(?:#([^)]*))?\)`)
	heading         = regexp.MustCompile(`(?m)^#+ (.*)`)
	layerRow        = regexp.MustCompile("(?m)^[|] (\\w*) ?[|] `([^|]*)` [|]")
	internalPackage = regexp.MustCompile(`kobaltline/twin/internal/(\w+)`)
	punctuation     = regexp.MustCompile(`[^\w -]`)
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

// readLayers returns the layer of each package in the architecture page's table, counted from the top.
func readLayers() map[string]int {
	layers, layerIndex := map[string]int{}, 0
	for _, row := range layerRow.FindAllStringSubmatch(readPage(filepath.Join(repositoryRoot, "docs/internals/architecture.md")), -1) {
		if row[1] != "" {
			layerIndex++
		}
		for name := range strings.SplitSeq(row[2], "`, `") {
			layers[name] = layerIndex
		}
	}
	return layers
}

func TestArchitecturePageMatchesTheImports(t *testing.T) {
	layers := readLayers()
	list := exec.Command("go", "list", "-f", "{{.ImportPath}} {{.Imports}}", "github.com/kobaltline/twin/internal/...")
	for line := range strings.Lines(string(testsupport.RequireValue(list.Output()))) {
		// The model shares push/health with the live push, so that package is in the layer of fleet.
		line = strings.ReplaceAll(line, "internal/push/health", "internal/fleet/health")
		// The engine chooses where a run executes, so it alone may import the package that runs shards on workers.
		if strings.Contains(line, "internal/rehearsal/engine [") {
			line = strings.ReplaceAll(line, "internal/cluster/distributed", "")
		}
		packages := internalPackage.FindAllStringSubmatch(line, -1)
		name := packages[0][1]
		if layers[name] == 0 {
			t.Errorf("the table in docs/internals/architecture.md does not list %s", name)
		}
		for _, imported := range packages[1:] {
			if layer := layers[imported[1]]; layer != 0 && layer < layers[name] {
				t.Errorf("%s imports %s, which is in a higher layer of docs/internals/architecture.md", name, imported[1])
			}
		}
	}
}
