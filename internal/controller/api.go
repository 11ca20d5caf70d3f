// Package controller keeps the node registry and the cluster map.
package controller

import (
	"errors"
	"time"

	"github.com/torvik/tombline/internal/cluster"
	"github.com/torvik/tombline/internal/control"
	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/security"
	"github.com/torvik/tombline/internal/transport"
	"github.com/torvik/tombline/internal/watermark"
)

type Config struct {
	PartitionCount, ExpectedNodeCount int
	RepairDelay                       time.Duration
	Secret                            security.Secret
	LedgerHead                        func() uint64
}

type NodeStatus struct {
	Report                *cluster.Report
	LastHeard             time.Time
	State                 string
	Replaced, Quarantined bool
}

const (
	StateUp             = "up"
	StateDown           = "down"
	StateRecovering     = "recovering"
	StateDraining       = "draining"
	StateDecommissioned = "decommissioned"
)

type Attestation struct {
	NodeID            cluster.NodeID `json:"node_id"`
	NodeName          string         `json:"node_name"`
	AttestedBy        string         `json:"attested_by"`
	Caller            string         `json:"caller,omitempty"`
	Time              time.Time      `json:"time"`
	CompletedSequence uint64         `json:"completed_sequence"`
}

type Service struct{}

func NewService(env platform.Env, group *control.Group, t *transport.Transport, config Config) *Service {
	return nil
}
func (s *Service) Map() *cluster.Map                               { return nil }
func (s *Service) ListNodeStatuses() map[cluster.NodeID]NodeStatus { return nil }
func (s *Service) Changed() <-chan struct{}                        { return nil }
func (s *Service) Completed() watermark.Stamp                      { return watermark.Stamp{} }
func (s *Service) RegistryVersion() uint64                         { return 0 }
func AdvanceCompleted(tx *control.Tx, s *Service, stamp watermark.Stamp, registryVersion uint64) (bool, error) {
	return false, errors.ErrUnsupported
}
func ListAttestations(r control.Reader) ([]Attestation, error) { return nil, nil }
