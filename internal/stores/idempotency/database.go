package idempotency

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/keystore"
)

// memTableBytes holds several seconds of the records of phone batches.
const memTableBytes = 4 << 20

// OpenDatabase opens the database of the tables of a node, whose index files share its
// directory. It refuses one with a key of a newer format version, whose records a table would not find.
func OpenDatabase(env platform.Env, directory string) (*keystore.Database, error) {
	return keystore.Open(env, directory, memTableBytes, func(database *keystore.Database) error {
		iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{chunkKeyVersion + 1}})
		if err != nil {
			return err
		}
		if iterator.First() {
			err = fmt.Errorf("the idempotency records have version %d, expected at most %d", iterator.Key()[0], chunkKeyVersion)
		}
		// The refill of a reset database needs the space of its old files.
		return errors.Join(err, iterator.Close(), database.RemoveDamagedFiles())
	})
}

// Destroy durably deletes the table, whose indexer must have ended.
func (t *Table) Destroy() error {
	fileNames, err := t.listRunFiles()
	if err != nil {
		return err
	}
	if err := t.removeFiles(fileNames); err != nil {
		return err
	}
	batch := t.database.NewBatch()
	defer batch.Close()
	_ = batch.DeleteRange(t.appendKey(nil, 0), t.appendKey(nil, math.MaxUint8), nil)
	_ = batch.DeleteRange(t.appendChunkKey(nil, chunkID{}), t.appendChunkKey(nil, endChunkID), nil)
	return t.database.CommitIfSpace(batch)
}

func (t *Table) getPath(fileName string) string {
	return t.env.FS.PathJoin(t.database.Directory(), fileName)
}

func (t *Table) listRunFiles() ([]string, error) {
	fileNames, err := t.env.FS.List(t.database.Directory())
	return slices.DeleteFunc(fileNames, func(fileName string) bool { return !strings.HasPrefix(fileName, getRunPrefix(t.epoch)) }), err
}

// removeFiles durably deletes files of the directory of the database.
func (t *Table) removeFiles(fileNames []string) (err error) {
	if len(fileNames) == 0 {
		return nil
	}
	for _, fileName := range fileNames {
		err = errors.Join(err, t.env.FS.RemoveAll(t.getPath(fileName)))
	}
	return errors.Join(err, platform.SyncDirectory(t.env.FS, t.database.Directory()))
}
