package catalog

import (
	"encoding/json"
	"errors"
	"io/fs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
)

const (
	storedMagic = "TLLAY\x01"
	deltaSuffix = ".delta"
	// The base file is written again when the delta file would exceed this share of it.
	maxDeltaDivisor = 8
)

// storedLayout is the layout in a data directory: a base file and the changes since it.
type storedLayout struct {
	env  platform.Env
	path string
	// baseVersion and baseBytes describe the base file. baseBytes is 0 if it must be replaced.
	baseVersion layout.Version
	baseBytes   int
}

// load returns the newest readable layout. The other holders of each shard have stored it too.
func (s *storedLayout) load() *Snapshot {
	base, baseBytes := s.applyFile(new(Snapshot), s.path)
	s.baseVersion, s.baseBytes = base.Version, baseBytes
	// The delta file can be older than the base file.
	if next, _ := s.applyFile(base, s.path+deltaSuffix); next.Version > base.Version {
		return next
	}
	return base
}

// applyFile returns base and 0 if the file at path is unusable.
func (s *storedLayout) applyFile(base *Snapshot, path string) (next *Snapshot, sizeBytes int) {
	data, err := platform.ReadFile(s.env.FS, path)
	if err == nil {
		data, err = codec.DecodeEnvelope(storedMagic, data)
	}
	if err == nil {
		next, err = base.applyJSON(data)
	}
	if err == nil {
		return next, len(data)
	}
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errOtherBase) {
		s.env.Logger.Warn("ignoring a file of the stored layout", "path", path, "error", err)
	}
	return base, 0
}

// store makes next durable.
func (s *storedLayout) store(next *Snapshot) error {
	body, err := json.Marshal(next.BuildDelta(s.baseVersion))
	if err != nil {
		return err
	}
	if len(body) <= s.baseBytes/maxDeltaDivisor {
		return platform.WriteFileAtomically(s.env.FS, s.path+deltaSuffix, codec.EncodeEnvelope(storedMagic, body))
	}
	if body, err = json.Marshal(next.BuildDelta(0)); err != nil {
		return err
	}
	s.baseBytes = 0
	if err := platform.WriteFileAtomically(s.env.FS, s.path, codec.EncodeEnvelope(storedMagic, body)); err != nil {
		return err
	}
	s.baseVersion, s.baseBytes = next.Version, len(body)
	return nil
}
