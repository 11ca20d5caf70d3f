package erasurefile

import (
	"slices"
	"testing"
)

// A database driver with a digit has the form of a driver's ID, so it also keeps a record from tying an identifier to the rider.
func TestDriverValueWithADigitCountsAsASecondPerson(t *testing.T) {
	for _, value := range []string{"ola2", "sqlite3"} {
		if values := findRoleIdentifiers([]byte(`{"driver":"` + value + `"}`)); !slices.Equal(values, []string{value}) {
			t.Errorf("the identifiers are %q, expected %q", values, value)
		}
	}
}
