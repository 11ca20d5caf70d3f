package simdisk

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func describeDisk(t *testing.T, disk *Disk) (description string) {
	names, err := disk.List("/")
	require.NoError(t, err)
	for _, name := range names {
		data, err := platform.ReadFile(disk, name)
		require.NoError(t, err)
		description += fmt.Sprintf("%s=%s;", name, data)
	}
	return description
}

func TestUnsyncedChangesStayUnsyncedInAClone(t *testing.T) {
	disk := new(Group).NewDisk()
	require.NoError(t, platform.WriteFileAtomically(disk, "/a", []byte("old")))
	opened, err := disk.OpenReadWrite("/a", "")
	require.NoError(t, err)
	_, err = opened.Write([]byte("new"))
	require.NoError(t, err)
	require.NoError(t, disk.Rename("/a", "/b"))

	clone := disk.Clone()
	_, err = opened.Write([]byte("later"))
	require.NoError(t, err)
	if actual := describeDisk(t, clone); actual != "b=new;" {
		t.Errorf("clone holds %q, expected b=new;", actual)
	}
	states := map[string]bool{}
	for seed := range uint64(50) {
		states[describeDisk(t, clone.CrashClone(50, seed))] = true
	}
	expected := []string{"a=new;", "a=old;", "b=new;", "b=old;"}
	if actual := slices.Sorted(maps.Keys(states)); !slices.Equal(actual, expected) {
		t.Errorf("states after a power loss are %q, expected %q", actual, expected)
	}
}

func TestUnsyncedRemovalMayOrMayNotSurvive(t *testing.T) {
	disk := new(Group).NewDisk()
	require.NoError(t, platform.WriteFileAtomically(disk, "/a", []byte("x")))
	require.NoError(t, disk.Remove("/a"))
	for keptPercent, expected := range map[int]string{0: "a=x;", 100: ""} {
		if actual := describeDisk(t, disk.CrashClone(keptPercent, 1)); actual != expected {
			t.Errorf("keptPercent %d leaves %q, expected %q", keptPercent, actual, expected)
		}
	}
}
