package catalog

import (
	"bytes"
	"fmt"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/replication/control"
)

// The keys in the control group; see docs/internals/format/layout.md.
const (
	headerKey    = "m/layout"
	windowPrefix = "m/window/"
)

func formatWindowKey(id layout.WindowID) []byte { return fmt.Appendf(nil, "%s%016x", windowPrefix, id) }

func readHeader(reader control.Reader) (delta Delta, err error) {
	_, err = control.GetJSON(reader, []byte(headerKey), &delta)
	return delta, err
}

// ReadLayoutHeader returns the layout of the control state without its windows.
func ReadLayoutHeader(reader control.Reader) (*layout.Layout, error) {
	delta, err := readHeader(reader)
	return &delta.Header, err
}

// ReadSnapshot returns the layout of the control state.
func ReadSnapshot(reader control.Reader) (*Snapshot, error) {
	delta, err := readHeader(reader)
	if err == nil {
		err = control.ScanPrefix(reader, windowPrefix, func(pair control.Pair) error {
			delta.Windows = append(delta.Windows, bytes.Clone(pair.Value))
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	return new(Snapshot).Apply(&delta)
}

// WriteDelta applies delta to the control state, whose layout is s, and returns the result.
func (s *Snapshot) WriteDelta(tx *control.Tx, delta *Delta) (*Snapshot, error) {
	next, err := s.Apply(delta)
	if err != nil {
		return nil, err
	}
	for _, window := range s.Windows {
		if window.ID <= next.ExpiredThrough {
			tx.Delete(formatWindowKey(window.ID))
		}
	}
	for _, window := range next.encoded {
		if window.Window != s.FindWindow(window.ID) {
			tx.Set(formatWindowKey(window.ID), window.data)
		}
	}
	return next, tx.SetJSON([]byte(headerKey), next.BuildDelta(next.Version))
}
