package lint

import (
	"fmt"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/kobaltline/twin/test/testsupport"
)

const (
	modulePrefix     = "github.com/kobaltline/twin/"
	architecturePage = "docs/internals/architecture.md"
	clientGoModule   = "k8s.io/client-go"
)

var (
	repository = os.DirFS("../..")
	layerRow   = regexp.MustCompile("(?m)^[|] \\d+ [|] `(\\w+)` [|]")
)

// forbiddenImports applies to a package's own tests too. An external test package is a client, and may assemble any others.
var forbiddenImports = []struct{ importer, imported string }{
	{"api", "internal"},
	{"controller", "internal"},
	{"internal/store", "internal/push"},
	{"internal/store", "internal/cluster"},
	{"internal/push", "internal/cluster"},
	{"internal/rehearsal", "internal/cluster"},
}

// readLayers returns the directories of internal/ in the order of the architecture page's table, the highest first.
func readLayers() (layers []string) {
	for _, row := range layerRow.FindAllSubmatch(testsupport.RequireValue(fs.ReadFile(repository, architecturePage)), -1) {
		layers = append(layers, "internal/"+string(row[1]))
	}
	return layers
}

func isWithin(filePath, directory string) bool { return strings.HasPrefix(filePath+"/", directory+"/") }

func findLayer(layers []string, filePath string) int {
	return slices.IndexFunc(layers, func(layer string) bool { return isWithin(filePath, layer) })
}

// checkImport returns the rule that an import breaks, or "".
func checkImport(layers []string, filePath, packageName, importPath string) string {
	if isWithin(importPath, clientGoModule) && !isWithin(filePath, "adapters") {
		return "client-go stays out of the main module"
	}
	imported, isOwn := strings.CutPrefix(importPath, modulePrefix)
	if !isOwn || strings.HasSuffix(packageName, "_test") {
		return ""
	}
	for _, rule := range forbiddenImports {
		if isWithin(filePath, rule.importer) && isWithin(imported, rule.imported) {
			return rule.importer + " imports nothing from " + rule.imported
		}
	}
	switch importedLayer := findLayer(layers, imported); {
	case strings.HasSuffix(filePath, "_test.go") || isWithin(filePath, "test"):
	case isWithin(imported, "test"):
		return "only tests import test"
	case importedLayer >= 0 && importedLayer < findLayer(layers, filePath):
		return "that is a higher layer of " + architecturePage
	case isWithin(filePath, "internal/rehearsal") && (isWithin(imported, "internal/store") || isWithin(imported, "internal/rpc")):
		return "a verdict depends on no store and no link"
	case isWithin(filePath, "internal/rehearsal") && !isWithin(filePath, "internal/rehearsal/engine") && isWithin(imported, "internal/distributed"):
		return "only the engine chooses where a run executes"
	case isWithin(imported, "internal/cluster/server") && !isWithin(filePath, "internal/cli"):
		return "only the CLI imports the server"
	}
	return ""
}

// listLayoutViolations parses the files itself, so that it sees those of every build tag and of both modules.
func listLayoutViolations(t *testing.T, tree fs.FS) (violations []string) {
	layers := readLayers()
	testsupport.RequireNoError(t, fs.WalkDir(tree, ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "node_modules", "testdata"}, entry.Name()) {
			return fs.SkipDir
		}
		if err != nil || path.Ext(filePath) != ".go" {
			return err
		}
		if isWithin(filePath, "internal") && findLayer(layers, filePath) < 0 {
			violations = append(violations, fmt.Sprintf("%s is in no layer of %s", filePath, architecturePage))
		}
		file := testsupport.RequireValue(parser.ParseFile(token.NewFileSet(), filePath, testsupport.RequireValue(fs.ReadFile(tree, filePath)), parser.ImportsOnly))
		for _, declaration := range file.Imports {
			importPath := testsupport.RequireValue(strconv.Unquote(declaration.Path.Value))
			if rule := checkImport(layers, filePath, file.Name.Name, importPath); rule != "" {
				violations = append(violations, fmt.Sprintf("%s imports %s: %s", filePath, importPath, rule))
			}
		}
		return nil
	}))
	return violations
}

func TestImportsFollowTheLayout(t *testing.T) {
	for _, violation := range listLayoutViolations(t, repository) {
		t.Error(violation)
	}
	for _, layer := range readLayers() {
		if _, err := fs.Stat(repository, layer); err != nil {
			t.Errorf("%s lists a layer that does not exist: %v", architecturePage, err)
		}
	}
	if strings.Contains(string(testsupport.RequireValue(fs.ReadFile(repository, "go.mod"))), clientGoModule) {
		t.Errorf("go.mod requires %s", clientGoModule)
	}
}

func TestEachPlantedImportIsDetected(t *testing.T) {
	for filePath, importPath := range map[string]string{
		"api/spec/planted.go":                   modulePrefix + "internal/base/fixed",
		"api/planted_test.go":                   modulePrefix + "internal/rehearsal/verdict",
		"controller/sdk/planted.go":             modulePrefix + "internal/model",
		"internal/store/ledger/planted.go":      modulePrefix + "internal/push/plan",
		"internal/store/ledger/planted_test.go": modulePrefix + "internal/push/plan",
		"internal/rehearsal/engine/planted.go":  modulePrefix + "internal/cluster/scheduler",
		"internal/rehearsal/planted.go":         modulePrefix + "internal/store/blobstore",
		"internal/rehearsal/verdict/planted.go": modulePrefix + "internal/distributed",
		"internal/rehearsal/report/planted.go":  modulePrefix + "internal/rpc/pki",
		"internal/model/planted_windows.go":     modulePrefix + "internal/push/plan",
		"internal/cluster/worker/planted.go":    modulePrefix + "internal/cluster/server",
		"internal/cli/planted.go":               modulePrefix + "test/testsupport",
		"internal/unlisted/planted.go":          "fmt",
		"test/kubernetes/planted_test.go":       clientGoModule + "/rest",
	} {
		tree := fstest.MapFS{filePath: {Data: fmt.Appendf(nil, "package planted\n\nimport %q\n", importPath)}}
		if violations := listLayoutViolations(t, tree); len(violations) != 1 {
			t.Errorf("%s with an import of %s has the violations %q; expected one", filePath, importPath, violations)
		}
	}
}
