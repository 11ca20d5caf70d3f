// Package datadir names the parts of the data directory of a node, for the node
// and for the offline audit. docs/format/README.md describes them.
package datadir

import "github.com/torvik/tombline/internal/security"

// The directories within a data directory.
const (
	Control     = "control"
	Tombstones  = "tombstones"
	Idempotency = "idempotency"
	Log         = "log"
	Storage     = "storage"
	Exports     = "exports"
	Tokens      = "tokens"
)

// DeriveDigestKey returns the key of the subject digests in tombstones and indexes.
func DeriveDigestKey(clusterKey [32]byte) [32]byte {
	return security.DeriveKey(clusterKey, "subject digest")
}
