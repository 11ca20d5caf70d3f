package segment

import (
	"hash/maphash"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
)

// serviceDigest identifies a result of getServiceValue within one process. Its 128 bits depend on random seeds,
// so a sender cannot choose names that collide. A count adds thousands of services of each of hundreds of runs.
type serviceDigest struct{ low, high uint64 }

var serviceDigestSeeds = [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func digestService(value []byte) serviceDigest {
	return serviceDigest{maphash.Bytes(serviceDigestSeeds[0], value), maphash.Bytes(serviceDigestSeeds[1], value)}
}

// getServiceDigests returns the digest of each of values, which is the service block with the number block.
func (r *countReader) getServiceDigests(block uint32, values *serviceBlock) []serviceDigest {
	if digests := values.digests.Load(); digests != nil {
		return *digests
	}
	digests := make([]serviceDigest, len(values.spans))
	for index := range digests {
		digests[index] = digestService(values.get(uint32(index)))
	}
	if values.digests.CompareAndSwap(nil, &digests) {
		r.file.cache.services.grow(cacheKey{r.file, getSlot(slotServiceBlock, 0, block)}, values, int64(16*len(digests)))
	}
	return digests
}

// statusCounts is indexed by status. A count by an undefined status does not use the index.
type statusCounts [otherStatusClass]uint64

type serviceCounter struct {
	digest serviceDigest
	counts statusCounts
}

// serviceTally holds the sums of count indexes, for each element of services.
type serviceTally struct {
	signal   record.Signal
	services stringList
	counters []serviceCounter
	// slots is an open-addressing table of 1 plus the index of each of counters.
	slots []uint32
}

// With serviceSlotsPerCounter, few lookups need a second probe, whose branch is unpredictable.
const serviceSlotsPerCounter = 8

// reserveCounters makes room in t.slots for counterCount further services.
func (t *serviceTally) reserveCounters(counterCount int) {
	for serviceSlotsPerCounter*(len(t.counters)+counterCount) > len(t.slots) {
		t.slots = make([]uint32, max(2*len(t.slots), 64))
		for index := range t.counters {
			*t.findSlot(t.counters[index].digest) = uint32(index + 1)
		}
	}
}

func (t *serviceTally) findSlot(digest serviceDigest) *uint32 {
	for position := digest.low; ; position++ {
		if slot := &t.slots[position&uint64(len(t.slots)-1)]; *slot == 0 || t.counters[*slot-1].digest == digest {
			return slot
		}
	}
}

// insertService fills slot, the free result of findSlot for the digest of value.
func (t *serviceTally) insertService(slot *uint32, digest serviceDigest, value []byte) {
	t.counters = append(t.counters, serviceCounter{digest: digest})
	*slot = t.services.add(value) + 1
}

func (t *serviceTally) addService(value []byte, added *serviceCounter) {
	t.reserveCounters(1)
	slot := t.findSlot(added.digest)
	if *slot == 0 {
		t.insertService(slot, added.digest, value)
	}
	for status, count := range added.counts {
		t.counters[*slot-1].counts[status] += count
	}
}

func (t *serviceTally) removeServices() {
	if len(t.counters) == 1 {
		*t.findSlot(t.counters[0].digest) = 0
	} else if len(t.counters) > 1 {
		clear(t.slots)
	}
	t.counters, t.services = t.counters[:0], stringList{t.services.text[:0], t.services.spans[:0]}
}

// addServices adds reader.sums to the counts by service of t.
func (t *Tally) addServices(signal record.Signal, reader *countReader) error {
	t.signal = signal
	if sums := reader.sums; sums[0]|sums[1]|sums[2] != 0 {
		t.addService(reader.selectedValue, &serviceCounter{digestService(reader.selectedValue), statusCounts{uint64(sums[0]), uint64(sums[1]), uint64(sums[2])}})
	}
	emptyDigest := digestService(nil)
	for block := range uint32(len(reader.sums) / serviceBlockGroupCount) {
		values, err := reader.getServiceBlock(block)
		if err != nil {
			return err
		}
		digests, blockSums := reader.getServiceDigests(block, values), reader.sums[block*serviceBlockGroupCount:]
		// Each service is written, and kept only if it has a row and is neither noService nor erased.
		// Without a branch, the cache misses of the digests overlap.
		var services [serviceBlockSize]uint16
		serviceCount := 0
		for service, digest := range digests {
			sums := (*[otherStatusClass]uint32)(blockSums[service<<statusBits:])
			services[serviceCount] = uint16(service)
			serviceCount += int(codec.EncodeBool(sums[0]|sums[1]|sums[2] != 0) & codec.EncodeBool((digest.low^emptyDigest.low)|(digest.high^emptyDigest.high) != 0))
		}
		t.reserveCounters(serviceCount)
		for _, service := range services[:serviceCount] {
			digest := digests[service]
			slot := t.findSlot(digest)
			if *slot == 0 {
				t.insertService(slot, digest, values.get(uint32(service)))
			}
			counts, sums := &t.counters[*slot-1].counts, (*[otherStatusClass]uint32)(blockSums[service<<statusBits:])
			counts[0], counts[1], counts[2] = counts[0]+uint64(sums[0]), counts[1]+uint64(sums[1]), counts[2]+uint64(sums[2])
		}
	}
	return nil
}

// TakeServices moves the counts by service of other into t.
func (t *Tally) TakeServices(other *Tally) {
	if len(t.counters) < len(other.counters) {
		t.serviceTally, other.serviceTally = other.serviceTally, t.serviceTally
	}
	for index := range other.counters {
		t.addService(other.services.get(uint32(index)), &other.counters[index])
	}
	other.removeServices()
}

// CountServices returns the number of services that t has counts of.
func (t *Tally) CountServices() int { return len(t.counters) }

// MeasureServices approximates the memory of the counts by service, in bytes.
func (t *Tally) MeasureServices() int { return len(t.services.text) + 96*len(t.counters) }

// ForEachService calls visit with the rows that Scan.ForEachTallied has left in t, one for each
// service and status, and removes them. The row is valid during the call, its slices for ever.
func (t *Tally) ForEachService(visit func(row *record.Row, count uint64) error) error {
	defer t.removeServices()
	row := record.Row{Signal: t.signal}
	resources := make([]byte, 0, len(t.services.text)+len(t.counters)*serviceResourceOverheadBytes)
	for service, counter := range t.counters {
		resources = appendServiceResource(resources[len(resources):], t.services.get(uint32(service)))
		row.Resource = slices.Clip(resources)
		for status, count := range counter.counts {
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
