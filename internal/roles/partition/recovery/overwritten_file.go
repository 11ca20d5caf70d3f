package recovery

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/wal"
)

const overwrittenFileName = datadir.OverwrittenEntries

// overwrittenFile keeps UncommittedEntries across a restart; docs/internals/format/partition-log.md has the layout.
type overwrittenFile struct {
	fs     vfs.FS
	logger *slog.Logger
	// directory is that of the log replica.
	directory string
	// mayExist is false if neither the file nor its temporary file exists.
	mayExist bool
}

func (f *overwrittenFile) getPath() string { return f.fs.PathJoin(f.directory, overwrittenFileName) }

func (f *overwrittenFile) readEntries() (entries []entryCopy, _ error) {
	names, err := f.fs.List(f.directory)
	isPublished := slices.Contains(names, overwrittenFileName)
	if f.mayExist = isPublished || slices.Contains(names, overwrittenFileName+platform.TemporarySuffix); !isPublished {
		return nil, err
	}
	data, err := platform.ReadFile(f.fs, f.getPath())
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", f.getPath(), err)
	}
	frames, isIntact := wal.DecodeEntryFrames(data)
	if !isIntact {
		f.logger.Error("the file of overwritten entries is damaged; only its intact entries are resent", "path", f.getPath(), "intact_count", len(frames))
	}
	for _, frame := range frames {
		entries = append(entries, entryCopy{Offset: logpos.Offset(frame.GetIndex()), Term: frame.GetTerm(), Data: frame.Data})
	}
	return entries, nil
}

func (f *overwrittenFile) writeEntries(entries []entryCopy) error {
	var data []byte
	for _, logEntry := range entries {
		data = wal.AppendEntryFrame(data, uint64(logEntry.Offset), logEntry.Term, logEntry.Data)
	}
	f.mayExist = true
	err := platform.WriteFileAtomically(f.fs, f.getPath(), data)
	if err != nil {
		_ = f.fs.Remove(f.getPath() + platform.TemporarySuffix) // It may have filled the disk. removeFile repeats this.
	}
	return err
}

// removeFile durably deletes the file and its temporary file.
func (f *overwrittenFile) removeFile() error {
	if !f.mayExist {
		return nil
	}
	for _, path := range [...]string{f.getPath(), f.getPath() + platform.TemporarySuffix} {
		if err := f.fs.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	err := platform.SyncDirectory(f.fs, f.directory)
	f.mayExist = err != nil
	return err
}
