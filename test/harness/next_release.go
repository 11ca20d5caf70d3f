package harness

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// NextReleaseAlias is an attribute key that only the matcher of BuildNextRelease knows.
const NextReleaseAlias = "passenger_ref"

// nextReleaseFiles maps the files of testdata/next_release to the packages that they are added to.
var nextReleaseFiles = map[string]string{
	"node.go.txt": "internal/assembly/node", "frame.go.txt": "internal/stores/segment/frame",
	"ledger.go.txt": "internal/roles/erasure/ledger", "subject.go.txt": "internal/records/subject",
}

// nextReleaseEdits holds, for each source file, the replacements that make it call nextReleaseFiles.
var nextReleaseEdits = map[string]map[string]string{
	"internal/assembly/node/control.go":   {"audit.RegisterService(group)": "audit.RegisterService(group); registerNextCommand(group)"},
	"internal/assembly/node/node.go":      {"defer stopServing()": "defer stopServing(); n.workers.Go(func() { n.runNextRelease(runCtx) })"},
	"internal/records/subject/matcher.go": {"for _, marker := range rules.Markers {": "addNextPattern(rules, addPattern); for _, marker := range rules.Markers {"},
	"internal/stores/segment/frame/frame.go": {
		"formatVersion, byte(kind)": "getWrittenVersion(), byte(kind)",
		"data[12] > formatVersion":  "data[12] > formatVersion+1",
	},
}

// BuildNextRelease returns the path of a "tombline" that supports one more cluster version. That version gates a control
// command, a message between nodes, a segment format and a matcher that reads NextReleaseAlias as user.id. It counts uses in tombline_next_release_uses_total{use}.
func BuildNextRelease(t testing.TB) string {
	t.Helper()
	_, sourcePath, _, _ := runtime.Caller(0)
	root, directory := filepath.Join(filepath.Dir(sourcePath), "..", ".."), t.TempDir()
	overlay := map[string]string{}
	for name, packageDirectory := range nextReleaseFiles {
		overlay[filepath.Join(root, packageDirectory, "next_release.go")] = filepath.Join(filepath.Dir(sourcePath), "testdata", "next_release", name)
	}
	for path, replacements := range nextReleaseEdits {
		content, err := os.ReadFile(filepath.Join(root, path))
		require.NoError(t, err)
		source := string(content)
		for original, replacement := range replacements {
			if count := strings.Count(source, original); count != 1 {
				t.Fatalf("%s has %q %d times, expected once: update nextReleaseEdits", path, original, count)
			}
			source = strings.Replace(source, original, replacement, 1)
		}
		editedPath := filepath.Join(directory, strings.ReplaceAll(path, "/", "_"))
		require.NoError(t, os.WriteFile(editedPath, []byte(source), 0o600))
		overlay[filepath.Join(root, path)] = editedPath
	}
	encoded, err := json.Marshal(map[string]any{"Replace": overlay})
	require.NoError(t, err)
	overlayPath, binary := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "tombline")
	require.NoError(t, os.WriteFile(overlayPath, encoded, 0o600))
	command := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-overlay", overlayPath, "-o", binary, "./cmd/tombline")
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("build the next release: %v\n%s", err, output)
	}
	return binary
}
