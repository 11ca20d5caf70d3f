package client

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

const ledgerPath = "/api/v1/ledger"

// LedgerBackup describes one backup of the erasure ledger.
type LedgerBackup struct {
	ID string `json:"id"`
	// LedgerID is the same for every backup of a cluster, and for the clusters that are restored from them.
	LedgerID  string    `json:"ledger_id"`
	CreatedAt time.Time `json:"created_at"`
	// Sequence is the newest sequence in the backup.
	Sequence uint64 `json:"sequence"`
	// HeadDigest identifies the entry at Sequence. It is empty if Sequence is 0.
	HeadDigest string `json:"head_digest"`
	// LastErasureAt is when the newest erasure in the backup was filed, or nil if it has none.
	LastErasureAt *time.Time `json:"last_erasure_at"`
}

// Ledger tells what the newest backup of the erasure ledger lacks.
type Ledger struct {
	LedgerID string `json:"ledger_id"`
	Sequence uint64 `json:"sequence"`
	// Missing is set while the cluster refuses every batch, because it formed again without its ledger.
	Missing bool `json:"missing"`
	// LastBackup is nil until a backup is confirmed.
	LastBackup *LedgerBackup `json:"last_backup,omitempty"`
	// OldestUnsavedErasureAt is when the oldest erasure that LastBackup lacks was filed, or nil.
	OldestUnsavedErasureAt *time.Time `json:"oldest_unsaved_erasure_at"`
}

// FreshStart is the statement that the erasures of every earlier ledger are given up.
type FreshStart struct {
	DeclaredBy string `json:"declared_by"`
}

// GetLedger returns the state of the backups of the erasure ledger.
func (c *Client) GetLedger(ctx context.Context) (*Ledger, error) {
	ledger := new(Ledger)
	return ledger, c.DoJSON(ctx, http.MethodGet, ledgerPath, nil, ledger)
}

// OpenLedgerBackup starts the download of a new backup. The caller closes the result.
// If replaced is not nil and the cluster lacks any of its entries, the error has status 409.
func (c *Client) OpenLedgerBackup(ctx context.Context, replaced *LedgerBackup) (io.ReadCloser, error) {
	path := ledgerPath + "/backup"
	if replaced != nil {
		path += "?" + url.Values{
			"id": {replaced.ID}, "ledger_id": {replaced.LedgerID}, "sequence": {strconv.FormatUint(replaced.Sequence, 10)}, "head_digest": {replaced.HeadDigest},
		}.Encode()
	}
	request, err := c.NewRequest(ctx, http.MethodGet, path, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.Do(request)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// ConfirmLedgerBackup tells the cluster that backup is durably stored.
func (c *Client) ConfirmLedgerBackup(ctx context.Context, backup LedgerBackup) error {
	return c.DoJSON(ctx, http.MethodPost, ledgerPath+"/backup/confirm", backup, nil)
}

// DeclareFreshStart makes the cluster accept the senders of earlier ledgers. It cannot be revoked.
func (c *Client) DeclareFreshStart(ctx context.Context, request FreshStart) error {
	return c.DoJSON(ctx, http.MethodPost, ledgerPath+"/fresh-start", request, nil)
}
