package backup

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure"
	"github.com/torvik/tombline/internal/testsupport/controltest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const itemsPath = "../../../docs/internals/format/control-items.md"

// readDocumentedItems returns the four behaviors of each item.
func readDocumentedItems(t *testing.T) map[string][]string {
	text, err := os.ReadFile(itemsPath)
	require.NoError(t, err)
	behaviors := map[string][]string{}
	for _, row := range regexp.MustCompile("(?m)^\\| (`.*) \\|$").FindAllStringSubmatch(string(text), -1) {
		cells := strings.Split(row[1], " | ")
		if len(cells) != 5 || strings.Contains(row[0], "|  ") {
			t.Errorf("the row %s has %d cells, expected 5 with text", row[0], len(cells))
		}
		for item := range strings.SplitSeq(cells[0], ", ") {
			behaviors[strings.Trim(item, "`")] = cells[1:]
		}
	}
	return behaviors
}

// listSourceItems returns the text constants that look like keys in the files that use the control group, and the fields of the registry header.
func listSourceItems(t *testing.T) map[string]bool {
	keyPattern := regexp.MustCompile(`(?m)^\s*(?:const )?(\w*(?:Key|Prefix))\s+= "([a-z_]+/[^"]*)"`)
	sources, usesControl := map[string][]byte{}, map[string]bool{}
	require.NoError(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
			sources[path], err = os.ReadFile(path)
			usesControl[filepath.Dir(path)] = usesControl[filepath.Dir(path)] || strings.Contains(string(sources[path]), `/replication/control"`)
		}
		return err
	}))
	items := map[string]bool{}
	for path, source := range sources {
		for _, match := range keyPattern.FindAllSubmatch(source, -1) {
			// KeyPrefix names a whole section.
			if usesControl[filepath.Dir(path)] && string(match[1]) != "KeyPrefix" {
				items[string(match[2])] = true
			}
		}
	}
	header := regexp.MustCompile(`(?s)type header struct \{.*?\n\}`).Find(sources[filepath.FromSlash("../../roles/controller/state.go")])
	for _, match := range regexp.MustCompile(`json:"(\w+)`).FindAllSubmatch(header, -1) {
		items[string(match[1])] = true
	}
	return items
}

func TestEveryControlItemHasItsBehavior(t *testing.T) {
	documented, items := readDocumentedItems(t), listSourceItems(t)
	for item := range items {
		if documented[item] == nil {
			t.Errorf("%s lacks %q: decide and state its behavior in a backup, a restore, an added backup and a recovery", itemsPath, item)
		}
	}
	for item := range documented {
		if !items[item] {
			t.Errorf("%s has %q, which the code lacks", itemsPath, item)
		}
	}
}

func TestBackupHasTheDocumentedKeys(t *testing.T) {
	const suffix = "~"
	documented, isSaved := readDocumentedItems(t), map[string]bool{}
	controltest.RunFirstCommand(t, func(tx *control.Tx) error {
		for item := range documented {
			tx.Set([]byte(item+suffix), []byte("{}"))
		}
		for _, section := range (&Service{erasures: &erasure.Service{}}).listSections() {
			if err := section.scan(tx, func(pair control.Pair) error {
				isSaved[strings.TrimSuffix(string(pair.Key), suffix)] = true
				return nil
			}); err != nil {
				return err
			}
		}
		return nil
	})
	for item, behaviors := range documented {
		if isSaved[item] != (behaviors[0] == "Yes") {
			t.Errorf("a backup has %q: %t, but %s says %q", item, isSaved[item], itemsPath, behaviors[0])
		}
	}
}
