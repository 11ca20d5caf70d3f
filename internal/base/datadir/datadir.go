// Package datadir names the parts of the data directory of a node, for the node
// and for the offline audit. docs/internals/format/README.md describes them.
package datadir

import "github.com/torvik/tombline/internal/base/security"

// The entries of a data directory, beside those of package membership.
const (
	Control     = "control"
	Tombstones  = "tombstones"
	Idempotency = "idempotency"
	Log         = "log"
	Storage     = "storage"
	Layout      = "layout"
	Shards      = "shards"
	Exports     = "exports"
	Downloads   = "downloads"
	Revocations = "revocations"
	// SupersededControlPrefix starts the name of a former Control whose content is not merged into the control group yet.
	SupersededControlPrefix = "control.superseded."
	// ControlRecovery records the last --recover-controllers since the node has run.
	ControlRecovery = "control.recovery"
)

// OverwrittenEntries is the file of a log replica with the entries that await their resend.
const OverwrittenEntries = "overwritten"

// DeriveDigestKey returns the key of the subject digests in tombstones and indexes.
func DeriveDigestKey(clusterKey [32]byte) [32]byte {
	return security.DeriveKey(clusterKey, "subject digest")
}

// DeriveIndexKey returns the key of the trace indexes and trace digests.
func DeriveIndexKey(clusterKey [32]byte) [32]byte {
	return security.DeriveKey(clusterKey, "trace index")
}
