package countindex

import (
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// addServices adds reader.sums to the counts by service of t.
func (t *ServiceCounts) addServices(signal record.Signal, reader *countReader) {
	t.signal = signal
	for service := range uint32(len(reader.sums) >> statusBits) {
		sums := reader.sums[service<<statusBits:]
		if sums[0]|sums[1]|sums[2] == 0 {
			continue
		}
		value := reader.selectedValue
		if service != noService {
			if value = reader.services.Get(service); len(value) == 0 {
				continue
			}
		}
		t.addService(value, statusCounts{uint64(sums[0]), uint64(sums[1]), uint64(sums[2])})
	}
}

// statusCounts is indexed by status. A count by an undefined status does not use the index.
type statusCounts [page.OtherStatusClass]uint64

func (t *ServiceCounts) addService(value []byte, counts statusCounts) {
	if len(t.counts) == 0 {
		t.services.Reset()
	}
	index := t.services.Intern(value)
	for len(t.counts) <= int(index) {
		t.counts = append(t.counts, statusCounts{})
	}
	for status, count := range counts {
		t.counts[index][status] += count
	}
}

// TakeCounts moves the counts by service of other into t.
func (t *ServiceCounts) TakeCounts(other *ServiceCounts) {
	if len(t.counts) < len(other.counts) {
		*t, *other = *other, *t
	}
	for service, counts := range other.counts {
		t.addService(other.services.Get(uint32(service)), counts)
	}
	other.counts = other.counts[:0]
}

// CountServices returns the number of services that t has counts of.
func (t *ServiceCounts) CountServices() int { return len(t.counts) }

// MeasureServices approximates the memory of the counts by service, in bytes.
func (t *ServiceCounts) MeasureServices() int { return len(t.services.Text) + 96*len(t.counts) }

// ForEachService calls visit with the rows that Count.Report has left in t, one for each
// service and status, and removes them. The row is valid during the call, its slices for ever.
func (t *ServiceCounts) ForEachService(visit func(row *record.Row, count uint64) error) error {
	row, serviceCounts := record.Row{Signal: t.signal}, t.counts
	t.counts = t.counts[:0]
	resources := make([]byte, 0, len(t.services.Text)+len(serviceCounts)*serviceResourceOverheadBytes)
	for service, counts := range serviceCounts {
		resources = appendServiceResource(resources[len(resources):], t.services.Get(uint32(service)))
		row.Resource = slices.Clip(resources)
		for status, count := range counts {
			if row.Status = int32(status); count == 0 {
				continue
			}
			if err := visit(&row, count); err != nil {
				return err
			}
		}
	}
	return nil
}

// ServiceCounts holds the sums of count indexes, for each element of services.
type ServiceCounts struct {
	signal   record.Signal
	services encoding.Interner
	counts   []statusCounts
}
