// Package config reads the configuration file that all nodes of a cluster share.
package config

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/zeebo/xxh3"
	"go.yaml.in/yaml/v3"

	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/machinecheck"
)

// maxCutInterval leaves room for building and copying a segment within the 30
// seconds in which a record must become queryable.
const maxCutInterval = 5 * time.Second

// maxCommitDelay is one Raft tick.
const maxCommitDelay = 100 * time.Millisecond

var dnsName = regexp.MustCompile(`^(\*\.)?[\w-]+(\.[\w-]+)*$`)

// ByteCount is a size such as "512GiB" or "10 MB".
type ByteCount int64

// UnmarshalText parses a size with an optional unit.
func (b *ByteCount) UnmarshalText(text []byte) error {
	byteCount, err := humanize.ParseBytes(string(text))
	if err != nil || byteCount > math.MaxInt64 {
		return fmt.Errorf("size %q is invalid: expected a number with a unit, such as 512GiB", text)
	}
	*b = ByteCount(byteCount)
	return nil
}

// Config is the content of the file. docs/reference/configuration.md describes each field.
// The fields of GetSettings are only reported: the roles use what the controllers have committed.
type Config struct {
	Local `yaml:",inline"`

	// These fields only seed the settings of a new or upgraded cluster.
	Retention   time.Duration `yaml:"retention"`
	LinkHorizon time.Duration `yaml:"link_horizon"`
	// StorageCopies of 3 keeps every stored record through the loss of any two disks. The default is 2
	// because 3 takes half as much disk again (journal/decisions/shard-placement.md). Use 3 if disks can fail together.
	StorageCopies int `yaml:"storage_copies"`
}

// Local is the part of Config that a running node can read.
type Local struct {
	// Join lists the peer addresses of the controllers.
	Join []string `yaml:"join"`
	// Partitions and ExpectedNodes apply to the first placement. 0 is automatic.
	Partitions    int `yaml:"partitions"`
	ExpectedNodes int `yaml:"expected_nodes"`
	// TLSNames are further DNS names and IP addresses of the default certificate, such as a load balancer's.
	TLSNames []string `yaml:"tls_names"`
	// TenantID is a value of X-Scope-OrgID that the node accepts.
	TenantID string `yaml:"tenant_id"`
	// MaxConnectionAge is that of the connections of senders. 0 sets no limit.
	MaxConnectionAge time.Duration `yaml:"max_connection_age"`

	CutInterval time.Duration `yaml:"cut_interval"`
	RepairDelay time.Duration `yaml:"repair_delay"`
	// CommitDelay of 0 is the default of package multiraft.
	CommitDelay time.Duration `yaml:"commit_delay"`
	// StandbyRate is per second and per partition. 0 sends every record to three logs.
	StandbyRate ByteCount `yaml:"standby_rate"`

	// RegroupInterval of 0 starts no rounds.
	RegroupInterval time.Duration `yaml:"regroup_interval"`
	RegroupDelay    time.Duration `yaml:"regroup_delay"`
	Window          time.Duration `yaml:"window"`

	SpillQuota ByteCount `yaml:"spill_quota"`
	// DiskReserve of 0 is a tenth of the disk, at most 4 GiB.
	DiskReserve ByteCount `yaml:"disk_reserve"`
	// RebuildRate is per second and per node.
	RebuildRate ByteCount `yaml:"rebuild_rate"`

	// Matching is added to the matching rules of the cluster once most controllers have started with it.
	Matching subject.Rules `yaml:"matching"`

	// MachineCheck is that of the controller leader.
	MachineCheck machinecheck.Config `yaml:"machine_check"`
}

// Default returns the configuration of a node without a file.
func Default() Config {
	defaults := settings.GetDefaults()
	local := Local{
		MaxConnectionAge: 10 * time.Minute,

		CutInterval: 2 * time.Second,
		RepairDelay: defaults.RepairDelay,
		StandbyRate: 256 << 10,
		SpillQuota:  1 << 40,
		RebuildRate: 64 << 20,

		RegroupInterval: defaults.RegroupInterval,
		RegroupDelay:    defaults.RegroupDelay,
		Window:          defaults.Window,

		MachineCheck: machinecheck.GetDefaults(),
	}
	return Config{Local: local, Retention: defaults.Retention, LinkHorizon: defaults.LinkHorizon, StorageCopies: defaults.StorageCopies}
}

// GetSettings returns the fields that concern the whole cluster.
func (c *Config) GetSettings() settings.Values {
	values := settings.Values{
		Retention: c.Retention, LinkHorizon: c.LinkHorizon, StorageCopies: c.StorageCopies,
		RegroupInterval: c.RegroupInterval, RegroupDelay: c.RegroupDelay, Window: c.Window, RepairDelay: c.RepairDelay,
	}
	if !reflect.ValueOf(c.Matching).IsZero() {
		encoded, _ := json.Marshal(c.Matching) // Rules hold only strings and numbers.
		values.MatchingDigest = fmt.Sprintf("%016x", xxh3.Hash(encoded))
	}
	return values
}

// Load reads the YAML or JSON file at path over the defaults. An empty path gives the defaults.
func Load(path string) (Config, error) {
	config := Default()
	if path == "" {
		return config, nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return config, fmt.Errorf("read configuration: %w", err)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(convertJSONToYAML(data)))
	decoder.KnownFields(true)
	if err = decoder.Decode(&config); err == nil || errors.Is(err, io.EOF) {
		err = cmp.Or(checkLastDocument(decoder), config.validate())
	}
	if err != nil {
		return config, fmt.Errorf("configuration %s: %w", path, err)
	}
	return config, nil
}

// checkLastDocument fails if decoder has a further YAML document that is not empty.
func checkLastDocument(decoder *yaml.Decoder) error {
	for {
		var document any
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case document != nil:
			return errors.New(`the file has several YAML documents, expected one: remove the "---" between them`)
		}
	}
}

// jsonString matches a string of a valid JSON document and, after a member name, its colon.
var jsonString = regexp.MustCompile(`("(?:[^"\\]|\\.)*")(?:(\s*)(:))?`)

// convertJSONToYAML rewrites what YAML lacks of JSON: the escape \/, surrogate pairs, and a line break
// before a colon. It keeps the line numbers, and returns anything other than JSON unchanged.
func convertJSONToYAML(data []byte) []byte {
	if !json.Valid(bytes.TrimPrefix(data, []byte("\ufeff"))) {
		return data
	}
	return jsonString.ReplaceAllFunc(data, func(match []byte) []byte {
		parts := jsonString.FindSubmatch(match)
		quoted, space, colon := parts[1], parts[2], parts[3]
		var text string
		_ = json.Unmarshal(quoted, &text) // quoted is a valid string.
		return slices.Concat(strconv.AppendQuoteToASCII(nil, text), colon, space)
	})
}

func (c *Config) validate() error {
	switch {
	case c.Partitions < 0 || c.ExpectedNodes < 0:
		return fmt.Errorf("partitions is %d and expected_nodes is %d, expected 0 or more", c.Partitions, c.ExpectedNodes)
	case c.Retention <= 0 || c.RepairDelay <= 0:
		return fmt.Errorf("retention is %s and repair_delay is %s, expected positive durations", c.Retention, c.RepairDelay)
	case c.CutInterval <= 0 || c.CutInterval > maxCutInterval:
		return fmt.Errorf("cut_interval is %s, expected more than 0s and at most %s", c.CutInterval, maxCutInterval)
	case c.MaxConnectionAge != 0 && c.MaxConnectionAge < time.Second:
		return fmt.Errorf("max_connection_age is %s, expected at least 1s, or 0s for no limit", c.MaxConnectionAge)
	case c.CommitDelay < 0 || c.CommitDelay > maxCommitDelay:
		return fmt.Errorf("commit_delay is %s, expected 0s to %s", c.CommitDelay, maxCommitDelay)
	case c.RegroupInterval < 0 || c.RegroupDelay < 0:
		return fmt.Errorf("regroup_interval is %s and regroup_delay is %s, expected 0s or more", c.RegroupInterval, c.RegroupDelay)
	case c.Window <= 0 || c.LinkHorizon <= 0:
		return fmt.Errorf("window is %s and link_horizon is %s, expected positive durations", c.Window, c.LinkHorizon)
	case c.StorageCopies < settings.MinStorageCopies || c.StorageCopies > settings.MaxStorageCopies:
		return fmt.Errorf("storage_copies is %d, expected 2 or 3", c.StorageCopies)
	case c.SpillQuota <= 0 || c.RebuildRate <= 0:
		return fmt.Errorf("spill_quota is %d and rebuild_rate is %d, expected positive sizes", c.SpillQuota, c.RebuildRate)
	}
	if err := c.MachineCheck.Validate(); err != nil {
		return fmt.Errorf("machine_check: %w", err)
	}
	for _, name := range c.TLSNames {
		if net.ParseIP(name) == nil && !dnsName.MatchString(name) {
			return fmt.Errorf("tls_names has %q, expected a DNS name or an IP address, without a scheme or a port", name)
		}
	}
	// A cluster of the first release may have given a default alias to another key. Only its ledger can tell.
	_, _, baseError := subject.BaseRules().Extend(c.Matching)
	if err := c.CheckMatchingOfNewCluster(); err != nil && baseError != nil {
		return err
	}
	if err := subject.DefaultRules().CheckAddition(c.Matching); err != nil {
		return fmt.Errorf("matching: %w", err)
	}
	return nil
}

// CheckMatchingOfNewCluster returns an error if c.Matching contradicts the default rules.
func (c *Local) CheckMatchingOfNewCluster() error {
	if _, _, err := subject.DefaultRules().Extend(c.Matching); err != nil {
		return fmt.Errorf("matching: %w", err)
	}
	return nil
}
