// Package store keeps the chain of segments of one partition on one node.
package store

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/segment"
	"github.com/torvik/tombline/internal/tombstone"
	"github.com/torvik/tombline/internal/watermark"
)

// Range is the log offsets in (After, Through].
type Range struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
}

// Config tunes a Manager. The zero value of a field selects its default.
type Config struct{}

// Manager runs the background work of all stores of one node.
type Manager struct{}

// NewManager starts a Manager.
func NewManager(platform.Env, *tombstone.Set, Config) *Manager { return &Manager{} }

// Close stops m and closes its stores.
func (m *Manager) Close() error { return nil }

// Changed returns a channel that is closed when the Status of some store changes.
func (m *Manager) Changed() <-chan struct{} { return nil }

// Options are the parameters of one store.
type Options struct {
	Floor     watermark.Stamp
	Retention time.Duration
	Spill     bool
}

// Open opens or creates the store in directory.
func (m *Manager) Open(string, Options) (*Store, error) { return nil, errors.ErrUnsupported }

// Status is the state of a Store.
type Status struct {
	Start, Through                      uint64
	Scrubbed                            watermark.Stamp
	StoredBytes, PendingCompactionBytes int64
	SegmentCount                        int
	Corrupt                             []Range
	Err                                 error
}

// Store is the chain of segments of one partition.
type Store struct{}

func (s *Store) Close() error                                { return nil }
func (s *Store) Status() Status                              { return Status{} }
func (s *Store) Acknowledge(watermark.Stamp) watermark.Stamp { return watermark.Stamp{} }
func (s *Store) RaiseFloor(watermark.Stamp)                  {}
func (s *Store) Floor() watermark.Stamp                      { return watermark.Stamp{} }
func (s *Store) Build(context.Context, *segment.Builder, Range, watermark.Stamp, time.Time) error {
	return errors.ErrUnsupported
}
func (s *Store) Send(context.Context, io.Writer, Range, watermark.Stamp) error {
	return errors.ErrUnsupported
}
func (s *Store) Receive(context.Context, io.Reader) error { return errors.ErrUnsupported }
func (s *Store) Repair(context.Context, Range, func(remaining Range, minimum watermark.Stamp) (io.ReadCloser, error)) error {
	return errors.ErrUnsupported
}
func (s *Store) DropThrough(uint64) error { return errors.ErrUnsupported }
func (s *Store) Changed() <-chan struct{} { return nil }
func (s *Store) Snapshot() *Snapshot      { return &Snapshot{} }

// Snapshot pins the segments of a Store.
type Snapshot struct{}

func (s *Snapshot) Start() uint64   { return 0 }
func (s *Snapshot) Through() uint64 { return 0 }
func (s *Snapshot) Release()        {}

// Selection states which rows and fields a scan needs.
type Selection struct {
	Signal record.Signal
	// Offsets restricts the rows to a range; Through 0 is unbounded.
	Offsets Range
	// StartTime and EndTime restrict Row.Time to [StartTime, EndTime); EndTime 0 is unbounded.
	StartTime, EndTime uint64
	TraceID            *[16]byte
	Subject            *record.SubjectDigest
	// Columns holds the fields to decode; the others are unspecified.
	Columns segment.Columns
	// AttributeKeys lists the only keys needed in Row.Attributes; nil is all.
	AttributeKeys []string

	// The fields below are hints: ReadPage may omit the rows that fail one.

	// ServiceName, unless empty, is record.ServiceName of Row.Resource.
	ServiceName string
	// MatchResource and MatchName, unless nil, are predicates on Row.Resource and
	// Row.Name. They run once for each dictionary entry, from several goroutines.
	MatchResource, MatchName func(value []byte) bool
	// Status, unless nil, equals Row.Status.
	Status *int32
	// MinDuration and MaxDuration bound Row.Duration, inclusive; MaxDuration 0 is unbounded.
	MinDuration, MaxDuration uint64
}

// PageRef names one page of a Plan.
type PageRef struct {
	// MinTime and MaxTime bound Row.Time, inclusive.
	MinTime, MaxTime uint64
	// RowCount is at least the number of rows that ReadPage returns.
	RowCount int
}

// Plan lists the pages that can hold rows of a Selection.
type Plan struct{ Pages []PageRef }

// PageBuffer holds decoded rows. The zero value is ready for use.
type PageBuffer struct{}

func (s *Snapshot) Plan(Selection, *tombstone.View) (*Plan, error) { return nil, errors.ErrUnsupported }
func (p *Plan) ReadPage(PageRef, *PageBuffer) ([]record.Row, error) {
	return nil, errors.ErrUnsupported
}
