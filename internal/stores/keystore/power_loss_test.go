package keystore

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// interruption is the state of a disk before the call on path.
type interruption struct {
	disk *simdisk.Disk
	path string
}

// callRecorder sends the state of disk before each call that changes it.
type callRecorder struct {
	disk          *simdisk.Disk
	interruptions chan interruption
}

func (r callRecorder) Intercept(_ simdisk.OperationKind, path string) error {
	r.interruptions <- interruption{disk: r.disk.Clone(), path: path}
	return nil
}

func (callRecorder) AvailableBytes() uint64 { return simdisk.TotalBytes }

func openOnDisk(disk *simdisk.Disk) (*Database, error) {
	env := platform.NewSystemEnv()
	env.FS = disk
	return Open(env, "/state", 64<<10, func(*Database) error { return nil })
}

// checkKeys returns an error unless the database on disk opens and holds the keys below keyCount.
func checkKeys(disk *simdisk.Disk, keyCount byte) error {
	database, err := openOnDisk(disk)
	if err != nil {
		return err
	}
	for key := range keyCount {
		_, closer, err := database.Get([]byte{key})
		if err == nil {
			err = closer.Close()
		}
		if err != nil {
			return errors.Join(fmt.Errorf("read key %d: %w", key, err), database.Close())
		}
	}
	return database.Close()
}

func TestSyncedKeysSurviveAPowerLossAtAnyCall(t *testing.T) {
	disk := new(simdisk.Group).NewDisk()
	recorder := callRecorder{disk: disk, interruptions: make(chan interruption, 10000)}
	disk.SetFaults(recorder)
	var seed uint64
	for key := range byte(3) {
		database, err := openOnDisk(disk)
		require.NoError(t, err)
		require.NoError(t, database.Set([]byte{key}, nil, pebble.Sync))
		require.NoError(t, database.Close())
		for len(recorder.interruptions) > 0 {
			interrupted := <-recorder.interruptions
			for range 16 {
				seed++
				if err := checkKeys(interrupted.disk.CrashClone(50, seed), key); err != nil {
					t.Errorf("power loss at a call on %s with %d synced keys: %v", interrupted.path, key, err)
				}
			}
		}
	}
}
