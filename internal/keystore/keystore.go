// Package keystore opens the Pebble databases of a node with common options.
// Pebble keeps deleted bytes for an unbounded time, so a database never holds
// record bytes or a subject value.
package keystore

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/platform"
)

const (
	blockCacheBytes  = 32 << 20
	bloomBitsPerKey  = 10
	storedFormat     = pebble.FormatValueSeparation
	maxOpenFileCount = 500
)

// Open opens or creates the database in directory. A busy database has two memtables
// of memTableBytes, which Pebble charges to its cache.
func Open(env platform.Env, directory string, memTableBytes uint64) (*pebble.DB, error) {
	if err := platform.CreateDirectory(env.FS, directory); err != nil {
		return nil, err
	}
	options := &pebble.Options{
		FS:                 &markerSyncingFS{env.FS, logger{env}},
		CacheSize:          blockCacheBytes + 2*int64(memTableBytes),
		MemTableSize:       memTableBytes,
		MaxOpenFiles:       maxOpenFileCount,
		FormatMajorVersion: storedFormat,
		Logger:             logger{env},
	}
	// A simulated node stops on a full disk instead: its virtual clock would not
	// advance while a goroutine waits for a mutex that the sleeping writer holds.
	if env.FS == vfs.Default {
		options.FS = retryingFS{options.FS, env.Logger}
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, fmt.Errorf("open database %s: %w", directory, err)
	}
	return database, nil
}

type logger struct{ env platform.Env }

func (l logger) Infof(string, ...any) {}

func (l logger) Errorf(format string, arguments ...any) {
	l.env.Logger.Error("database error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble continues as if the failed write were durable.
func (l logger) Fatalf(format string, arguments ...any) {
	err := fmt.Errorf("database failure: "+format, arguments...)
	l.env.Fail(err)
	panic(err)
}
