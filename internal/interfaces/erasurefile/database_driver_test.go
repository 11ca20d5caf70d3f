package erasurefile

import (
	"fmt"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestDatabaseDriverWithADigitIsNoPerson(t *testing.T) {
	if values := findRoleIdentifiers([]byte(`{"driver":"ola2"}`)); len(values) != 1 {
		t.Fatalf("the driver ola2 gives the identifiers %q, expected one", values)
	}
	var violation error
	if values := findRoleIdentifiers([]byte(`{"driver":"sqlite3"}`)); len(values) > 0 {
		violation = fmt.Errorf("the identifiers are %q, expected none", values)
	}
	require.ExpectFailure(t, "a database driver with a digit counts as a second person", violation)
}
