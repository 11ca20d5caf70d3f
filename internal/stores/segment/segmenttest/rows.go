package segmenttest

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// otherPartyScope stands for a symbol that names someone else, and so keeps a linked row.
const otherPartyScope = "other party"

// SharedMarker stands for the owner of a shared trace.
var SharedMarker = record.Owner{Digest: record.SubjectDigest{15: 1}, Key: 7}

// DigestTrace returns the digest under which link rows store traceID.
func DigestTrace(traceID [16]byte) record.TraceDigest {
	digest := record.TraceDigest(traceID)
	binary.BigEndian.PutUint64(digest[:], record.HashTrace(&traceID, IndexKey))
	return digest
}

// CompareTraceDigests orders digests by their bytes.
func CompareTraceDigests(first, second record.TraceDigest) int {
	return bytes.Compare(first[:], second[:])
}

// GenerateRegroupedRows is GenerateRows with partitions, owners and link rows.
func GenerateRegroupedRows(seed uint64, count int) []record.Row {
	rows, random := GenerateRows(seed, count), rand.New(rand.NewPCG(seed, 1))
	for index := range count {
		r := &rows[index]
		r.Position.Partition = random.Uint32N(4) * 1024 // Every second partition has the same slot in the position encoder.
		r.Position.Offset += logpos.Offset(uint64(r.Position.Partition) * 0x9E3779B97F4A7C15)
		if random.IntN(8) == 0 {
			r.Scope = []byte(otherPartyScope)
		}
		if r.TraceID == [16]byte{} {
			continue
		}
		for _, rider := range r.TraceID[1:][:r.TraceID[0]%4] {
			r.Owners = append(r.Owners, record.Owner{Digest: DigestRider(int(rider % 64)), Key: record.KeyID(rider%2) << 31})
		}
		if index%2 == 0 {
			link := record.Row{Signal: record.Links, TraceID: DigestTrace(r.TraceID), Time: seed<<32 + uint64(index), Owners: r.Owners, Position: record.Position{Offset: 1, Partition: 3}}
			link.TraceID[15] += byte(random.IntN(2)) // Equal hashes do not make equal digests.
			rows = append(rows, link)
		}
	}
	random.Shuffle(len(rows), func(first, second int) { rows[first], rows[second] = rows[second], rows[first] })
	return rows
}

// PickTraceIDs returns some of the trace IDs of rows, at most count.
func PickTraceIDs(rows []record.Row, count int) (traceIDs [][16]byte) {
	for _, r := range FilterRows(rows, func(r *record.Row) bool { return r.Signal != record.Links && r.TraceID != [16]byte{} })[:count] {
		traceIDs = append(traceIDs, r.TraceID)
	}
	return traceIDs
}

// DigestRider returns the subject digest of rider.
func DigestRider(rider int) record.SubjectDigest {
	hash := sha256.Sum256(fmt.Append(nil, rider))
	return record.SubjectDigest(hash[:16])
}

// EncodeAttribute returns a KeyValueList with one string attribute.
func EncodeAttribute(key, value string) []byte {
	return wire.AppendBytes(nil, 1, wire.AppendBytes(wire.AppendBytes(nil, 1, key), 2, wire.AppendBytes(nil, 1, value)))
}

// GenerateRows returns rows with typical and extreme values. Kind is the rider of
// a row, or negative if it has none.
func GenerateRows(seed uint64, count int) []record.Row {
	random := rand.New(rand.NewPCG(seed, 0))
	pickNumber := func(typical uint64) uint64 {
		return [...]uint64{0, math.MaxUint64, random.Uint64(), typical}[min(random.Uint64()%60, 3)]
	}
	pick := func(limit int) int { return int(random.Uint64() % uint64(limit)) }
	rows := make([]record.Row, count)
	for index := range rows {
		rider, trace := pick(count/4+1)-count/8, pick(count/3+1)
		r := &rows[index]
		*r = record.Row{
			Position: record.Position{Offset: logpos.Offset(seed*10 + uint64(index%10) + 1), Ordinal: uint32(index)}, Signal: record.Signals[pick(5)%3],
			Time: pickNumber(1e18 + uint64(pick(1e6))*1000), Duration: pickNumber(uint64(pick(1e6))), Kind: int32(rider), Status: int32(pick(5) - 1),
			Resource:   wire.AppendBytes(nil, 1, EncodeAttribute("service.name", fmt.Sprint("service-", pick(20)))),
			Scope:      []byte("scope")[:pick(2)*5],
			Name:       fmt.Append(nil, "name-", rider/2),
			Attributes: EncodeAttribute("attempt", fmt.Sprint(pick(9))),
			Body:       fmt.Appendf(nil, "request %d completed in %d ms", pick(1e6), pick(100))[:pick(2)*20],
		}
		if trace%7 != 0 {
			r.TraceID, r.SpanID, r.ParentSpanID = DigestRider(-trace), [8]byte{byte(trace), byte(pick(4))}, [8]byte{byte(trace), byte(pick(6))}
		}
		if rider >= 0 {
			r.Subjects = []record.SubjectDigest{DigestRider(rider), DigestRider(1e6 + index)}[:1+pick(2)]
			r.Attributes = append(r.Attributes, EncodeAttribute("user.id", fmt.Sprint("r-", rider))...)
		}
		switch pick(100) {
		case 0:
			r.Attributes = bytes.Repeat(r.Attributes, page.MaxAttributeCount+3)
		case 1:
			r.Attributes, r.Rest = append(r.Attributes, 0x0a, 0xff), []byte{1, 2, 3}
		case 2:
			r.Resource = bytes.Repeat(r.Resource, 200)
		case 3:
			r.Attributes = append(r.Attributes, EncodeAttribute("service.name", "override")...)
		}
	}
	return rows
}

// FilterRows returns a copy of rows with only those that isSelected accepts.
func FilterRows(rows []record.Row, isSelected func(r *record.Row) bool) []record.Row {
	return slices.DeleteFunc(slices.Clone(rows), func(r record.Row) bool { return !isSelected(&r) })
}

// GenerateServiceRows adds rare services, some only in resources that are stored in
// their pages, and resources without a service.
func GenerateServiceRows() []record.Row {
	rows := GenerateRows(1, 3000)
	for index := range 300 {
		resource := wire.AppendBytes(nil, 1, append(EncodeAttribute("service.name", fmt.Sprint("rare-", index%40)), EncodeAttribute("host", fmt.Sprint(index))...))
		switch {
		case index%40 >= 35 || index%9 == 0:
			resource = bytes.Repeat(resource, 200)
		case index%40 == 0:
			resource = wire.AppendBytes(nil, 1, EncodeAttribute("host", fmt.Sprint(index)))
		case index%40 == 1:
			resource = nil
		}
		rows[index*10].Resource = resource
	}
	return rows
}

// ListEveryThirdRider returns a third of the riders of GenerateServiceRows.
func ListEveryThirdRider() (riders []int) {
	for rider := 0; rider < 400; rider += 3 {
		riders = append(riders, rider)
	}
	return riders
}
