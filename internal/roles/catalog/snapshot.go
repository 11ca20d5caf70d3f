// Package catalog computes the changes of the layout, which the controller commits, and
// distributes them to the nodes. Everything but Follower is pure.
//
// Invariants (I12):
//   - A round commits only if it is the last registered one, its window is still open, and at least
//     two nodes of each shard, a holder among them, have its run. The other holders become joining nodes.
//   - No node leaves the open window during an attempt, unless it is decommissioned.
//   - A holder is released only when enough others have an intact copy.
//   - No round number and no window ID is used twice.
package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/layout"
)

// errOtherBase means that a Delta was built for another history of the layout.
var errOtherBase = errors.New("the layout delta does not match the local windows")

// Snapshot is an immutable layout with the encodings of its windows. The zero value is the empty layout.
type Snapshot struct {
	layout.Layout
	// encoded is parallel to Windows.
	encoded []*encodedWindow
}

// Delta holds what differs between an earlier layout and that of Header.
type Delta struct {
	// Header is the layout without its windows.
	Header layout.Layout `json:"header"`
	// Windows holds the encodings of the changed windows, sorted by ID.
	Windows [][]byte `json:"windows,omitempty"`
	// Digest is the sum of the hashes of all windows of the result.
	Digest uint64 `json:"digest"`
}

// BuildDelta returns what has changed since version.
func (s *Snapshot) BuildDelta(version layout.Version) *Delta {
	delta := &Delta{Header: s.Layout}
	delta.Header.Windows = nil
	for _, window := range s.encoded {
		delta.Digest += window.hash
		if window.Version > version {
			delta.Windows = append(delta.Windows, window.data)
		}
	}
	return delta
}

// Apply returns the snapshot that results from delta. It does not modify s.
func (s *Snapshot) Apply(delta *Delta) (*Snapshot, error) {
	next := &Snapshot{Layout: delta.Header, encoded: make([]*encodedWindow, 0, len(s.encoded)+1)}
	remaining := s.encoded
	for _, data := range delta.Windows {
		window, err := decodeWindow(data)
		if err != nil {
			return nil, err
		}
		for ; len(remaining) > 0 && remaining[0].ID <= window.ID; remaining = remaining[1:] {
			if remaining[0].ID < window.ID {
				next.encoded = append(next.encoded, remaining[0])
			}
		}
		next.encoded = append(next.encoded, window)
	}
	next.encoded = slices.DeleteFunc(append(next.encoded, remaining...), func(window *encodedWindow) bool { return window.ID <= next.ExpiredThrough })
	next.Windows = make([]*layout.Window, len(next.encoded))
	var digest uint64
	for index, window := range next.encoded {
		next.Windows[index] = window.Window
		digest += window.hash
	}
	if digest != delta.Digest {
		return nil, fmt.Errorf("apply layout version %d to version %d: %w", next.Version, s.Version, errOtherBase)
	}
	return next, nil
}

func (s *Snapshot) applyJSON(data []byte) (*Snapshot, error) {
	var delta Delta
	if err := json.Unmarshal(data, &delta); err != nil {
		return nil, fmt.Errorf("decode layout delta: %w", err)
	}
	return s.Apply(&delta)
}

// layoutBuilder is the next version of a layout in preparation.
type layoutBuilder struct {
	layout.Layout
	base *Snapshot
	// isChanged is set by editWindow, and by the code that modifies the header.
	isChanged bool
}

func newLayoutBuilder(base *Snapshot) *layoutBuilder {
	d := &layoutBuilder{Layout: base.Layout, base: base}
	d.Version++
	d.Windows = slices.Clone(d.Windows)
	return d
}

// editWindow returns the window at index for modification. The node lists of its shards
// stay shared with the base: replace them with setNodes.
func (d *layoutBuilder) editWindow(index int) *layout.Window {
	if d.Windows[index].Version != d.Version {
		window := *d.Windows[index]
		window.Version = d.Version
		for kind, shards := range window.Shards {
			window.Shards[kind] = slices.Clone(shards)
		}
		d.Windows[index], d.isChanged = &window, true
	}
	return d.Windows[index]
}

// closeWindow closes the open window, if there is one.
func (d *layoutBuilder) closeWindow() {
	if d.FindOpenWindow() != nil {
		d.editWindow(len(d.Windows) - 1).IsClosed = true
	}
}

// buildDelta returns nil if d equals its base.
func (d *layoutBuilder) buildDelta() *Delta {
	if !d.isChanged {
		return nil
	}
	delta := &Delta{Header: d.Layout}
	delta.Header.Windows = nil
	for index, window := range d.Windows {
		switch {
		case window.ID <= d.ExpiredThrough:
		case window.Version == d.Version:
			data := encodeWindow(window)
			delta.Windows, delta.Digest = append(delta.Windows, data), delta.Digest+xxh3.Hash(data)
		default:
			delta.Digest += d.base.encoded[index].hash
		}
	}
	return delta
}
