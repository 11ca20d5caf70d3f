package recovery

import (
	"slices"

	"github.com/torvik/tombline/internal/roles/partition/logentry"
)

// HasBindings reports whether a binding may still have to be resent.
func (o *OverwriteRepair) HasBindings() bool {
	return slices.ContainsFunc(o.Uncommitted.listEntries(), func(entry entryCopy) bool {
		decoded, err := logentry.Decode(entry.Data)
		return err == nil && decoded.Record.IsBinding()
	})
}
