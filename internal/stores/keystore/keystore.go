// Package keystore opens the Pebble databases of a node with common options, and
// detects damage to them. Their owners refill a damaged database from other nodes.
// Pebble keeps deleted bytes for an unbounded time, so a database never holds
// record bytes or a subject value.
package keystore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/platform"
)

const (
	blockCacheBytes  = 32 << 20
	bloomBitsPerKey  = 10
	storedFormat     = pebble.FormatValueSeparation
	maxOpenFileCount = 500
)

// ErrUnreadable is wrapped by the error of Open if reads fail for longer than its retries. The files may be
// intact, and other nodes may share the fault, so the owner calls RequestReset only if it has another copy.
var ErrUnreadable = errors.New("the database is unreadable")

// Database is a Pebble database that holds the result of a prefix of the calls of
// Commit and Ingest, through which every write must go. Damage can shorten that
// prefix even if it was synced, so the owner must compare its end with its own log.
// Keys that start with two zero bytes are reserved.
type Database struct {
	*pebble.DB
	env       platform.Env
	directory string

	stopVerifier context.CancelFunc
	verifier     sync.WaitGroup

	// damaged is closed when corruptionCount reaches 1.
	damaged         chan struct{}
	corruptionCount atomic.Uint64
	readErrors      *readErrorState

	// waitsForSpace is set if the files are opened through retryingFS.
	waitsForSpace bool
	writeErrors   diskspace.ErrorTracker

	// writeLock orders the writes and guards linkNumber.
	writeLock  platform.Semaphore
	linkNumber uint64
}

// Open opens or creates the database in directory. If the database is damaged or
// was marked by RequestReset, Open moves its files to a subdirectory and creates an
// empty one. load makes the first reads of the owner, so that damage which they meet
// counts too. A busy database has two memtables of memTableBytes, which Pebble
// charges to its cache.
func Open(env platform.Env, directory string, memTableBytes uint64, load func(*Database) error) (*Database, error) {
	if err := platform.CreateDirectory(env.FS, directory); err != nil {
		return nil, err
	}
	readErrors := new(readErrorState)
	database, isDamaged, err := openDatabase(env, directory, memTableBytes, load, readErrors)
	for retryCount := 0; isDamaged && readErrors.hasFailed.Swap(false); retryCount++ {
		if retryCount == readRetryCount {
			return nil, fmt.Errorf("open database %s: %w: %w", directory, ErrUnreadable, err)
		}
		env.Logger.Warn("a read of the database failed; retrying", "directory", directory, "error", err.Error())
		time.Sleep(readRetryDelay)
		database, isDamaged, err = openDatabase(env, directory, memTableBytes, load, readErrors)
	}
	if isDamaged {
		env.Logger.Error("the database is damaged and is reset", "directory", directory, "error", err.Error())
		if err = RequestReset(env.FS, directory); err == nil {
			database, _, err = openDatabase(env, directory, memTableBytes, load, readErrors)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open database %s: %w", directory, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	database.stopVerifier = cancel
	database.verifier.Go(func() { database.runVerifier(ctx) })
	return database, nil
}

func openDatabase(env platform.Env, directory string, memTableBytes uint64, load func(*Database) error, readErrors *readErrorState) (_ *Database, isDamaged bool, err error) {
	if err := prepareDirectory(env.FS, directory); err != nil {
		return nil, false, err
	}
	d := &Database{env: env, directory: directory, damaged: make(chan struct{}), writeLock: platform.NewSemaphore(1), readErrors: readErrors}
	options := &pebble.Options{
		FS:                 &markerSyncingFS{readErrorFS{env.FS, readErrors}, logger{env}},
		CacheSize:          blockCacheBytes + 2*int64(memTableBytes),
		MemTableSize:       memTableBytes,
		MaxOpenFiles:       maxOpenFileCount,
		FormatMajorVersion: storedFormat,
		Logger:             logger{env},
		EventListener:      &pebble.EventListener{DataCorruption: d.recordCorruption, BackgroundError: d.logBackgroundError},
	}
	// A simulated node stops on a full disk instead: its virtual clock would not
	// advance while a goroutine waits for a mutex that the sleeping writer holds.
	if d.waitsForSpace = vfs.Root(env.FS) == vfs.Default; d.waitsForSpace {
		options.FS = retryingFS{options.FS, env.Logger, &d.writeErrors}
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	if d.DB, err = openPebble(directory, options); err != nil {
		return nil, isDamageAtOpen(err), err
	}
	if err = d.openChain(); err == nil {
		err = load(d)
	}
	if err != nil {
		return nil, d.IsDamaged() || pebble.IsCorruptionError(err), errors.Join(err, d.DB.Close())
	}
	readErrors.retriesReads.Store(true)
	return d, false, nil
}

// Env returns the environment that was given to Open.
func (d *Database) Env() platform.Env { return d.env }

// Directory returns the directory of the database. A reset takes the owner's files in it too.
func (d *Database) Directory() string { return d.directory }

// Close closes the database.
func (d *Database) Close() error {
	d.stopVerifier()
	d.verifier.Wait()
	return d.DB.Close()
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
