package keystore

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// writtenKeys are the one-byte keys of newFilledDisk, in the order of their writes.
const writtenKeys = "abcde"

// newFilledDisk returns a disk with two flushed keys, an ingested one and two in the log.
func newFilledDisk(t *testing.T) (*simdisk.Disk, []simdisk.DurableFile) {
	var group simdisk.Group
	disk := group.NewDisk()
	database, err := openOnDisk(disk)
	require.NoError(t, err)
	for index := range writtenKeys {
		key := []byte{writtenKeys[index]}
		if index == 2 {
			file, err := disk.Create("/incoming", vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: database.TableFormat()})
			require.NoError(t, errors.Join(table.Set(key, key), table.Close(), database.Ingest(t.Context(), []string{"/incoming"})))
			continue
		}
		batch := database.NewBatch()
		require.NoError(t, errors.Join(batch.Set(key, key, nil), database.Commit(batch, pebble.Sync), batch.Close()))
		if index < 2 {
			require.NoError(t, database.Flush())
		}
		// Without a later compaction, the ingestion is the last record of the manifest.
		if index == 1 {
			require.NoError(t, database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		}
	}
	require.NoError(t, errors.Join(database.Close(), platform.SyncDirectory(disk, "/state")))
	return disk, group.ListDurableFiles(disk)[0]
}

// checkPrefix returns an error unless the database opens, and either holds a
// prefix of writtenKeys or reports its damage.
func checkPrefix(disk *simdisk.Disk) (err error) {
	database, err := openOnDisk(disk)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	var values []byte
	for _, key := range []byte(writtenKeys) {
		value, closer, err := database.Get([]byte{key})
		if err == nil {
			values = append(values, value...)
			err = closer.Close()
		}
		if err != nil && !errors.Is(err, pebble.ErrNotFound) {
			if database.IsDamaged() {
				return nil
			}
			return fmt.Errorf("the damage is not reported: %w", err)
		}
	}
	if !bytes.HasPrefix([]byte(writtenKeys), values) {
		return fmt.Errorf("the database holds %q, expected a prefix of %q", values, writtenKeys)
	}
	return nil
}

func TestDamagedOrMissingFileLeavesAPrefixOrIsReported(t *testing.T) {
	disk, files := newFilledDisk(t)
	for _, file := range files {
		damaged := disk.Clone()
		if err := errors.Join(damaged.Remove(file.Path), checkPrefix(damaged)); err != nil {
			t.Errorf("without %s: %v", file.Path, err)
		}
		stride := len(file.Data)/16 + 1
		for offset := 0; offset < len(file.Data); offset += stride {
			damaged := disk.Clone()
			damaged.FlipByte(file.Path, offset)
			if err := checkPrefix(damaged); err != nil {
				t.Errorf("byte %d of %d in %s: %v", offset, len(file.Data), file.Path, err)
			}
		}
	}
}

func TestManifestWithoutItsSequenceNumberResetsTheDatabase(t *testing.T) {
	disk := new(simdisk.Group).NewDisk()
	// After one more pebble.Open, the log is empty and the last of two records of the manifest has that number.
	require.NoError(t, checkPrefix(disk))
	flushed, err := pebble.Open("/state", &pebble.Options{FS: disk, Logger: logger{platform.Env{Logger: slog.New(slog.DiscardHandler)}}, FormatMajorVersion: storedFormat})
	require.NoError(t, err)
	require.NoError(t, flushed.Close())
	description, err := pebble.Peek("/state", disk)
	require.NoError(t, err)
	manifest, err := platform.ReadFile(disk, description.ManifestFilename)
	require.NoError(t, err)
	disk.FlipByte(description.ManifestFilename, len(manifest)-1)
	require.NoError(t, checkPrefix(disk))
	names, err := disk.List("/state")
	if err != nil || !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, damagedPrefix+"MANIFEST") }) {
		t.Errorf("the directory has the files %v, expected the manifest of a reset: %v", names, err)
	}
}

func TestDamageIsReportedWithoutAReadAndResetEmptiesTheDatabase(t *testing.T) {
	for name, detect := range map[string]func(*testing.T, *Database){
		"verifier":   func(*testing.T, *Database) { time.Sleep(2 * verificationInterval) },
		"compaction": func(t *testing.T, d *Database) { _ = d.Compact(t.Context(), []byte{0}, []byte{0xff}, false) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var group simdisk.Group
				disk := group.NewDisk()
				database, err := openOnDisk(disk)
				require.NoError(t, err)
				require.NoError(t, database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
				batch := database.NewBatch()
				require.NoError(t, errors.Join(batch.Set([]byte("key"), nil, nil), database.Commit(batch, pebble.Sync), batch.Close(), database.Flush()))
				synctest.Wait()
				for _, file := range group.ListDurableFiles(disk)[0] {
					if path.Ext(file.Path) == ".sst" {
						disk.FlipByte(file.Path, 0)
					}
				}
				if detect(t, database); !database.IsDamaged() {
					t.Error("IsDamaged() = false, expected true")
				}
				require.NoError(t, errors.Join(database.RequestReset(), database.Close()))
				database, err = openOnDisk(disk.CrashClone(0, 0))
				require.NoError(t, err)
				if _, _, err := database.Get([]byte("key")); !errors.Is(err, pebble.ErrNotFound) {
					t.Errorf("Get() after the reset = %v, expected pebble.ErrNotFound", err)
				}
				require.NoError(t, database.Close())
			})
		})
	}
}

func TestTransientReadErrorAtOpenResetsNothing(t *testing.T) {
	for _, pathPart := range []string{"MANIFEST", ".log", ".sst"} {
		synctest.Test(t, func(t *testing.T) {
			disk, _ := newFilledDisk(t)
			env, start := platform.NewSystemEnv(), time.Now()
			env.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
				if isRead && strings.Contains(operation.Path, pathPart) && time.Since(start) < 20*time.Second {
					return syscall.EIO
				}
				return nil
			}))
			database, err := Open(env, "/state", 64<<10, func(*Database) error { return nil })
			require.NoError(t, err)
			names, err := disk.List("/state")
			if require.NoError(t, errors.Join(err, database.Close())); strings.Contains(strings.Join(names, " "), damagedPrefix) {
				t.Errorf("%s: Open() leaves %q, expected no reset", pathPart, names)
			}
		})
	}
}

func TestReadErrorOfAnOpenDatabaseIsDamageOnlyIfItLasts(t *testing.T) {
	for errorDuration, expectsDamage := range map[time.Duration]bool{20 * time.Second: false, time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			disk, _ := newFilledDisk(t)
			env := platform.NewSystemEnv()
			var isFailing atomic.Bool
			env.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && isFailing.Load() {
					return syscall.EIO
				}
				return nil
			}))
			database, err := Open(env, "/state", 64<<10, func(*Database) error { return nil })
			require.NoError(t, err)
			defer database.Close()
			// No block of a new table is cached.
			batch := database.NewBatch()
			require.NoError(t, errors.Join(batch.Set([]byte("key"), nil, nil), database.Commit(batch, pebble.Sync), batch.Close(), database.Flush()))
			synctest.Wait()
			isFailing.Store(true)
			defer time.AfterFunc(errorDuration, func() { isFailing.Store(false) }).Stop()
			start := time.Now()
			for range 3 {
				if _, err := database.verifyKeys(nil); (err != nil) != expectsDamage || database.IsDamaged() != expectsDamage {
					t.Errorf("after errors for %v, a read returns %v and IsDamaged() = %t, expected %t", errorDuration, err, database.IsDamaged(), expectsDamage)
				}
			}
			if elapsed := time.Since(start); elapsed < 20*time.Second || elapsed > time.Minute {
				t.Errorf("the reads took %v, expected 20 to 60 s", elapsed)
			}
		})
	}
}

func TestLastingSystemErrorsResetNothing(t *testing.T) {
	synctest.Test(t, checkLastingSystemErrors)
}

func checkLastingSystemErrors(t *testing.T) {
	for errno, expectsUnreadable := range map[syscall.Errno]bool{syscall.EIO: true, syscall.ENOMEM: false} {
		disk, _ := newFilledDisk(t)
		env := platform.NewSystemEnv()
		env.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileRead && strings.Contains(operation.Path, "MANIFEST") {
				return errno
			}
			return nil
		}))
		database, err := Open(env, "/state", 64<<10, func(*Database) error { return nil })
		if err == nil {
			require.NoError(t, database.Close())
		}
		names, listError := disk.List("/state")
		require.NoError(t, listError)
		if strings.Contains(strings.Join(names, " "), damagedPrefix) || err == nil || errors.Is(err, ErrUnreadable) != expectsUnreadable {
			t.Errorf("%v: Open() = %v and leaves %q, expected an error, no reset, and ErrUnreadable: %t", errno, err, names, expectsUnreadable)
		}
	}
}

func TestDatabaseThatIsOpenIsNotReset(t *testing.T) {
	env, directory := platform.NewSystemEnv(), t.TempDir()
	load := func(*Database) error { return nil }
	database, err := Open(env, directory, 1<<20, load)
	require.NoError(t, err)
	batch := database.NewBatch()
	require.NoError(t, errors.Join(batch.Set([]byte("a"), nil, nil), database.Commit(batch, pebble.Sync), batch.Close()))
	if _, err := Open(env, directory, 1<<20, load); err == nil {
		t.Fatal("the second Open succeeded, expected an error")
	}
	require.NoError(t, database.Close())
	database, err = Open(env, directory, 1<<20, load)
	require.NoError(t, err)
	defer database.Close()
	_, closer, err := database.Get([]byte("a"))
	require.NoError(t, err)
	require.NoError(t, closer.Close())
}
