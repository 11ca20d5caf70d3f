package settings

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/version"
)

// IngestRulesGate covers IngestRules, and the count of dropped records in an idempotency record.
var IngestRulesGate = version.NewGate("an ingest rule", 2)

// NameDigest is the keyed digest of a service.name or of the name of a token. Either can
// hold a subject, so metric labels have only the digest (I10). It is 0 for the empty name.
type NameDigest uint64

func (d NameDigest) String() string { return fmt.Sprintf("%016x", uint64(d)) }

// MarshalText returns d as 16 hexadecimal digits.
func (d NameDigest) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText parses the output of MarshalText.
func (d *NameDigest) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil || len(text) != 16 {
		return status.Errorf(status.InvalidArgument, "a digest has 16 hexadecimal digits")
	}
	*d = NameDigest(value)
	return nil
}

// IngestRules is the limits and drops that operators have set. Its slices are immutable.
type IngestRules struct {
	// Version is the map version of the last change, or 0 before the first.
	Version      uint64        `json:"version"`
	TokenLimits  []TokenLimit  `json:"token_limits,omitempty"`
	ServiceDrops []ServiceDrop `json:"service_drops,omitempty"`
}

// TokenLimit bounds the records that the whole cluster accepts under the tokens with one name.
type TokenLimit struct {
	Token            NameDigest `json:"token"`
	TokenName        string     `json:"token_name"`
	RecordsPerSecond uint64     `json:"records_per_second"`
	SetBy            string     `json:"set_by"`
	SetAt            time.Time  `json:"set_at"`
}

// ServiceDrop makes the partition leaders drop the arriving records of one service, whose name is never stored.
type ServiceDrop struct {
	Service NameDigest `json:"service"`
	SetBy   string     `json:"set_by"`
	SetAt   time.Time  `json:"set_at"`
}

// FindTokenLimit returns the index of the limit of token in r.TokenLimits, or -1.
func (r *IngestRules) FindTokenLimit(token NameDigest) int {
	return slices.IndexFunc(r.TokenLimits, func(limit TokenLimit) bool { return limit.Token == token })
}

// FindServiceDrop returns the index of the drop of service in r.ServiceDrops, or -1.
func (r *IngestRules) FindServiceDrop(service NameDigest) int {
	return slices.IndexFunc(r.ServiceDrops, func(drop ServiceDrop) bool { return drop.Service == service })
}
