package platform

import (
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestOnlyADirectoryWithoutAnyFinishedSyncIsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delays := map[string]time.Duration{"/data/hung/file": time.Minute, "/data/busy/large": time.Minute, "/data/busy/small": WriteStallTimeout / 2}
		monitor := NewWriteMonitor(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync {
				time.Sleep(delays[operation.Path])
			}
			return nil
		})), "/data")
		var writers sync.WaitGroup
		for _, path := range []string{"/data/hung/file", "/data/busy/large", "/data/busy/small"} {
			_ = monitor.MkdirAll(monitor.PathDir(path), 0o700)
			file, err := monitor.Create(path, vfs.WriteCategoryUnspecified)
			if err != nil {
				t.Fatal(err)
			}
			writers.Go(func() {
				for start := time.Now(); time.Since(start) < time.Minute; {
					_ = file.Sync()
				}
			})
			// Writes to the page cache continue.
			time.AfterFunc(29*time.Second, func() { _, _ = file.Write([]byte{1}) })
		}
		time.Sleep(31 * time.Second)
		if actual, expected := monitor.ListStalls(), []WriteStall{{"hung", 31 * time.Second}}; !reflect.DeepEqual(actual, expected) {
			t.Errorf("ListStalls() = %v, expected %v", actual, expected)
		}
		if writers.Wait(); len(monitor.ListStalls()) > 0 {
			t.Errorf("ListStalls() = %v after all syncs, expected none", monitor.ListStalls())
		}
	})
}
