package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

const (
	// ReceiptVersion is the version of the receipt format.
	ReceiptVersion = 1
	// ReceiptAlgorithm is the signature algorithm of a receipt.
	ReceiptAlgorithm = "ed25519"
)

// Receipt is the signed statement that an erasure is completed. It holds no subject value.
type Receipt struct {
	Version     int       `json:"version"`
	ErasureID   string    `json:"erasure_id"`
	Sequence    uint64    `json:"sequence"`
	Reference   string    `json:"reference"`
	RequestedAt time.Time `json:"requested_at"`
	CompletedAt time.Time `json:"completed_at"`
	// SubjectKeys lists the distinct keys of the SubjectCount erased subjects.
	SubjectKeys  []string `json:"subject_keys"`
	SubjectCount int      `json:"subject_count"`
	RemovedRecords
	// RuleVersion is the version of the matching rules that every copy was scrubbed under.
	RuleVersion uint64 `json:"rule_version"`
	// Consumers counts the consumers that acknowledged, by kind.
	Consumers     map[string]int `json:"consumers"`
	AttestedDisks []AttestedDisk `json:"attested_disks"`
	// DownloadedExports hold the subject in a downloaded part.
	DownloadedExports []DownloadedExport `json:"downloaded_exports"`
	// UncheckedExports were downloaded before a rule for one of SubjectKeys was added,
	// so they may hold the subject in a form that only that rule matches. Or they hold a row of
	// one of its traces, which is linked to the subject unless it names another value of the key.
	UncheckedExports []DownloadedExport `json:"unchecked_exports,omitempty"`
	// DownloadsLostAt, unless zero, follows a loss of the records of downloads. Both lists may lack a download before it.
	DownloadsLostAt time.Time `json:"downloads_lost_at,omitzero"`
	// LinkedSince is the arrival after which the records that share a trace with a subject were
	// erased too. It is nil if the erasure covered only the records that name a subject.
	LinkedSince *time.Time `json:"linked_since,omitempty"`
	// LinksLostAt is the last event that may have lost links. Linked records that arrived before it may have stayed.
	LinksLostAt time.Time `json:"links_lost_at,omitzero"`
	// ControllersRecoveredAt, unless zero, follows the last recovery or rollback of the controllers, or restore of a backup.
	// Consumers lacks any node that only the earlier controllers knew.
	ControllersRecoveredAt time.Time `json:"controllers_recovered_at,omitzero"`
	// LateLinks states what happens to records that are linked after CompletedAt.
	LateLinks string `json:"late_links,omitempty"`
}

// AttestedDisk is a disk that an operator declared destroyed, lost or stolen before the erasure completed.
type AttestedDisk struct {
	NodeID     string    `json:"node_id"`
	Node       string    `json:"node"`
	AttestedBy string    `json:"attested_by"`
	AttestedAt time.Time `json:"attested_at"`
	// Fate is DiskDestroyed, DiskLost or DiskStolen. It is empty in an attestation of the first release, which could only state the first.
	Fate string `json:"fate,omitempty"`
	// WasEncrypted is nil unless the operator has stated it.
	WasEncrypted *bool `json:"was_encrypted,omitempty"`
	// Confirmation is the response of the machine check that has made the attestation. It is empty if a person has.
	Confirmation string `json:"confirmation,omitempty"`
}

// DownloadedExport is an export of which a part had left the cluster.
type DownloadedExport struct {
	ExportID     string    `json:"export_id"`
	DownloadedAt time.Time `json:"downloaded_at"`
	// Caller is the name of the token that downloaded it.
	Caller string `json:"caller"`
}

// ReceiptKey is the public key with which a cluster signs receipts.
type ReceiptKey struct {
	Algorithm string            `json:"algorithm"`
	PublicKey ed25519.PublicKey `json:"public_key"`
}

// SignedReceipt is a Receipt with a signature over its JSON text without insignificant white space.
type SignedReceipt struct {
	Receipt json.RawMessage `json:"receipt"`
	ReceiptKey
	Signature []byte `json:"signature"`
}

// UnmarshalJSON refuses a repeated or unknown member, and one in another letter case. With
// such a member, other JSON readers would show content that the signature does not cover.
func (s *SignedReceipt) UnmarshalJSON(data []byte) error {
	unread := map[string]any{"receipt": &s.Receipt, "algorithm": &s.Algorithm, "public_key": &s.PublicKey, "signature": &s.Signature}
	decoder := json.NewDecoder(bytes.NewReader(data))
	if token, err := decoder.Token(); err != nil || token != json.Delim('{') {
		return errors.New("a signed receipt is a JSON object")
	}
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return err
		}
		name, _ := token.(string)
		if unread[name] == nil {
			return fmt.Errorf("the member %q is repeated or not signed, expected receipt, algorithm, public_key and signature once each", name)
		}
		if err := decoder.Decode(unread[name]); err != nil {
			return fmt.Errorf("the member %s: %w", name, err)
		}
		delete(unread, name)
	}
	return nil
}

// Verify returns the receipt if trustedKey signed it. It needs no cluster. The key
// within s only names the signer: take trustedKey from GetReceiptKey and keep it.
func (s *SignedReceipt) Verify(trustedKey ed25519.PublicKey) (*Receipt, error) {
	if len(trustedKey) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("the public key has %d bytes, expected %d", len(trustedKey), ed25519.PublicKeySize)
	}
	if s.Algorithm != ReceiptAlgorithm {
		return nil, fmt.Errorf("the receipt has algorithm %q, expected %q", s.Algorithm, ReceiptAlgorithm)
	}
	if !trustedKey.Equal(s.PublicKey) {
		return nil, errors.New("the receipt names another public key than the trusted one")
	}
	var compact, message bytes.Buffer
	err := json.Compact(&compact, s.Receipt)
	// The signed text escapes &, <, >, U+2028 and U+2029. Formatters such as jq unescape them.
	json.HTMLEscape(&message, compact.Bytes())
	if err != nil || !ed25519.Verify(trustedKey, message.Bytes(), s.Signature) {
		return nil, errors.New("the signature does not match the content of the receipt")
	}
	var receipt Receipt
	if err := json.Unmarshal(message.Bytes(), &receipt); err != nil {
		return nil, fmt.Errorf("decode the receipt: %w", err)
	}
	if receipt.Version != ReceiptVersion {
		return nil, fmt.Errorf("the receipt has version %d, expected %d", receipt.Version, ReceiptVersion)
	}
	return &receipt, nil
}

// GetReceipt returns the receipt of the erasure with id. The status is 409 until it is completed.
func (c *Client) GetReceipt(ctx context.Context, id string) (*SignedReceipt, error) {
	return requestJSON[SignedReceipt](ctx, c, http.MethodGet, erasuresPath+"/"+url.PathEscape(id)+"/receipt", nil)
}

// GetReceiptKey returns the key that verifies the receipts of the cluster. It never changes.
func (c *Client) GetReceiptKey(ctx context.Context) (*ReceiptKey, error) {
	return requestJSON[ReceiptKey](ctx, c, http.MethodGet, "/api/v1/receipt-key", nil)
}
