package test

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func readPackagesSection(t *testing.T) string {
	document, err := os.ReadFile("../docs/internals/architecture.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(document), "## Packages")
	return section
}

// readLayers returns the row index of each layer in the table of docs/internals/architecture.md.
func readLayers(t *testing.T) map[string]int {
	section, layers := readPackagesSection(t), map[string]int{}
	for rowIndex, row := range regexp.MustCompile(`(?m)^\|.*`).FindAllString(section, -1) {
		for _, match := range regexp.MustCompile("^\\| `(.+?)`").FindAllStringSubmatch(row, -1) {
			layers[match[1]] = rowIndex
		}
	}
	return layers
}

func TestImportsFollowTheDocumentedLayers(t *testing.T) {
	const modulePrefix = "github.com/torvik/tombline/"
	layers := readLayers(t)
	findLayer := func(importPath string) int {
		name, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(importPath, modulePrefix), "internal/"), "/")
		layer, found := layers[name]
		if !found {
			t.Fatalf("layer %s is missing from the table in docs/internals/architecture.md", name)
		}
		return layer
	}
	// The fixtures of a package, such as segmenttest, may use the assertions of testsupport.
	isTestSupport := func(importPath string) bool {
		return strings.HasPrefix(importPath, modulePrefix) && (strings.HasSuffix(importPath, "test") || strings.Contains(importPath, "/testsupport/"))
	}
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../client", "../internal/...").Output()
	require.NoError(t, err)
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		layer := findLayer(paths[0])
		for _, imported := range paths[1:] {
			if isTestSupport(imported) && !isTestSupport(paths[0]) {
				t.Errorf("%s imports %s, which serves only tests", paths[0], imported)
			}
		}
		if isTestSupport(paths[0]) {
			paths = slices.DeleteFunc(paths, func(imported string) bool { return imported != paths[0] && isTestSupport(imported) })
		}
		for _, imported := range paths[1:] {
			if strings.HasPrefix(imported, modulePrefix) && findLayer(imported) < layer {
				t.Errorf("%s imports %s, which is in a higher layer", paths[0], imported)
			}
		}
	}
}

func TestImportsFollowTheDocumentedOrders(t *testing.T) {
	const internalPrefix = "github.com/torvik/tombline/internal/"
	_, table, _ := strings.Cut(readPackagesSection(t), "| Area | Order |\n|---|---|\n")
	if table, _, _ = strings.Cut(table, "\n\n"); table == "" {
		t.Fatal("docs/internals/architecture.md has no table of package orders")
	}
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Deps " "}}`, "../internal/...").Output()
	require.NoError(t, err)
	dependencies := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		dependencies[paths[0]] = paths[1:]
	}
	for row := range strings.Lines(table) {
		var higherPaths []string
		for _, match := range regexp.MustCompile("`(.+?)`").FindAllStringSubmatch(row, -1) {
			paths, isFound := dependencies[internalPrefix+match[1]]
			if !isFound {
				t.Errorf("docs/internals/architecture.md names %s, which is no package", match[1])
			}
			for _, imported := range paths {
				if slices.Contains(higherPaths, imported) {
					t.Errorf("%s depends on %s, which precedes it in docs/internals/architecture.md", match[1], imported)
				}
			}
			higherPaths = append(higherPaths, internalPrefix+match[1])
		}
	}
}
