// Package workload generates the telemetry of a ride-hailing company as OTLP
// protobuf requests, written directly as wire bytes.
//
// Services and riders are Zipf-distributed, and riders are active in bursts. A
// trace crosses several services and therefore several batches. The output
// depends only on Config, the stream index and the times passed to a Generator.
// A record names at most one rider, and Batch.Riders reports which.
package workload

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
)

// Profile selects the size of the records.
type Profile string

// The profiles.
const (
	// Lean is about 150 bytes a record on the wire, resources included.
	Lean Profile = "lean"
	// Rich is 450 to 700 bytes a record, with a dozen attributes.
	Rich Profile = "rich"
)

// IDForm selects how the ID of a rider is written.
type IDForm string

// The forms of a rider ID.
const (
	// PrefixedIDs are "r-" and 16 hexadecimal digits.
	PrefixedIDs IDForm = "prefixed"
	// UUIDs have the form of the request and device IDs beside them.
	UUIDs IDForm = "uuid"
	// NumericIDs are decimal numbers, which match only near their key.
	NumericIDs IDForm = "number"
)

const (
	// RiderKey is the attribute that names a rider.
	RiderKey = "user.id"
	// MergedRiderKey is a subject key of its own until it is merged into RiderKey, before the first erasure of a rider.
	MergedRiderKey = "passenger.number"
	// RunKey is the resource attribute that holds Workload.RunID.
	RunKey = "service.namespace"
	// ServiceCount is the number of backend services.
	ServiceCount = 4000
	// DefaultRiderCount is the default of Config.RiderCount.
	DefaultRiderCount = 9_000_000
	// DefaultBatchSize is the default of Config.BatchSize.
	DefaultBatchSize = 500
	// MaxReplayAge is the longest time for which a phone or gateway buffers.
	MaxReplayAge = 6 * time.Hour
)

// Mix holds the relative number of records of each signal.
type Mix struct{ Spans, Logs, Points float64 }

// DefaultMix is 81% spans and 19% log records, plus metric points at 10% of that rate.
var DefaultMix = Mix{Spans: 81, Logs: 19, Points: 10}

// Config configures a Workload. The zero value is the standard workload with new IDs.
type Config struct {
	// Seed determines every ID. 0 selects a random seed.
	Seed       uint64
	Profile    Profile
	Mix        Mix
	BatchSize  int
	RiderCount int
	// SampleFactor makes the riders a stratified sample of a population that is this many times
	// as large: at that fraction of its record rate, each is as active as the mean of its stratum.
	SampleFactor int
	// ActiveServiceCount of the services send. The default is all.
	ActiveServiceCount int
	RiderIDs           IDForm
	RiderModel         RiderModel
	Traits
	// RequestIDs adds a request UUID to each span and log record of the Lean
	// profile. The Rich profile always has one.
	RequestIDs bool
	// Phones makes each batch come from one phone, with user.id and device.id in its resource.
	Phones bool
	// PaddingBytes random bytes are added to each span, so that fewer records fill a disk.
	PaddingBytes int
	// TimeSpread spreads the traces that are simulated at one time over that much earlier time.
	TimeSpread time.Duration
	// ReplayFraction is the share of records whose event time is up to MaxReplayAge old.
	ReplayFraction float64
}

// Rider is the popularity rank of a rider, 0 for the most active.
type Rider uint32

// NoRider marks a record that names nobody.
const NoRider = ^Rider(0)

// Workload is the services and riders of one run. It is immutable.
type Workload struct {
	config      Config
	services    []service
	riderZipf   zipf
	serviceZipf zipf
}

// New returns the Workload of config, with defaults for its zero fields.
func New(config Config) *Workload {
	if config.Seed == 0 {
		config.Seed = platform.RandomUint64()
	}
	config.Profile = cmp.Or(config.Profile, Lean)
	config.RiderIDs = cmp.Or(config.RiderIDs, PrefixedIDs)
	config.RiderModel = cmp.Or(config.RiderModel, Scattered)
	config.Mix = cmp.Or(config.Mix, DefaultMix)
	config.BatchSize = cmp.Or(config.BatchSize, DefaultBatchSize)
	config.RiderCount = cmp.Or(config.RiderCount, DefaultRiderCount)
	config.SampleFactor = cmp.Or(config.SampleFactor, 1)
	w := &Workload{
		config:      config,
		riderZipf:   newZipf(config.RiderCount, riderZipfOffset/float64(config.SampleFactor)),
		serviceZipf: newZipf(min(cmp.Or(config.ActiveServiceCount, ServiceCount), ServiceCount), serviceZipfOffset),
	}
	w.services = buildServices(w.RunID(), config.Profile)
	return w
}

const (
	// riderZipfOffset flattens the head: without it one of 9 million riders would
	// send 6% of all rider records, which would favor subject clustering.
	riderZipfOffset = 100
	// serviceZipfOffset gives the first service the 11% that discrete Zipf gives it.
	serviceZipfOffset = 0.58
)

// Config returns the configuration with its defaults filled in.
func (w *Workload) Config() Config { return w.config }

// RunID returns the value of RunKey in every resource of this run.
func (w *Workload) RunID() string { return fmt.Sprintf("%010x", mixBits(^w.config.Seed)>>24) }

// ServiceName returns the service.name of the service with the popularity rank serviceIndex.
func (w *Workload) ServiceName(serviceIndex int) string { return w.services[serviceIndex].name }

// RiderID returns the user.id of rider. Distinct riders have distinct IDs, also
// beyond Config.RiderCount, where they name people who send nothing.
func (w *Workload) RiderID(rider Rider) string { return string(w.appendRiderID(nil, rider)) }

// DeviceID returns the device.id of the phone of rider.
func (w *Workload) DeviceID(rider Rider) string { return string(w.appendDeviceID(nil, rider)) }

func (w *Workload) hashRider(rider Rider) uint64 {
	return mixBits(mixBits(w.config.Seed) + uint64(rider))
}

func (w *Workload) appendRiderID(dst []byte, rider Rider) []byte {
	hash := w.hashRider(rider)
	switch w.config.RiderIDs {
	case UUIDs:
		return appendUUID(dst, hash, mixBits(^hash))
	case NumericIDs:
		return strconv.AppendUint(dst, hash, 10)
	default:
		return appendHex(append(dst, "r-"...), hash, 16)
	}
}

func (w *Workload) appendDeviceID(dst []byte, rider Rider) []byte {
	hash := mixBits(w.hashRider(rider))
	return appendUUID(dst, hash, mixBits(hash))
}
