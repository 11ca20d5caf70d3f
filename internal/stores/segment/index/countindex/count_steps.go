package countindex

import (
	"encoding/binary"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// maxStepSumCount bounds the sums of the buckets that are counted at once.
const maxStepSumCount = 1 << 19

// stepCounter sums time cells by bucket and group. Element bucket×groupCount + group of
// reader.sums belongs to the bucket-th bucket of seconds.
type stepCounter struct {
	count            *Count
	reader           *countReader
	visit            func(row *record.Row, count uint64) error
	mask, groupCount uint32
	bucketCount      uint64
	seconds          segment.SecondRange
	firstBucket      uint64
	// masked holds the rows that are not subtracted yet.
	masked []maskedRun
	// resources caches the results of EncodeServiceResource.
	resources [][]byte
	row       record.Row
}

// countByStep visits rows for each time bucket and each group within mask.
func (c *Count) countByStep(reader *countReader, mask uint32, masked []maskedRun, visit func(row *record.Row, count uint64) error) error {
	counter := stepCounter{
		count: c, reader: reader, visit: visit, mask: mask, groupCount: uint32(len(reader.sums)), bucketCount: 1, masked: masked,
		resources: make([][]byte, len(reader.sums)>>statusBits), row: record.Row{Signal: c.Filter.Signal},
	}
	counter.resources[noService] = EncodeServiceResource(reader.selectedValue)
	// The seconds of a dense period start again in each zone, so its buckets are counted together.
	pending := c.seconds
	dense := c.File.Header().Times.Tables[c.Filter.Signal-1].GetDenseSeconds().Intersect(pending)
	if !dense.IsEmpty() {
		counter.bucketCount = min(segment.PeriodSeconds/c.StepSeconds+2, uint64(maxStepSumCount/counter.groupCount))
		reader.sums = encoding.Resize(reader.sums, int(counter.bucketCount)*len(reader.sums))
		clear(reader.sums)
	}
	for !pending.IsEmpty() {
		counter.startBuckets(pending.First)
		seconds := pending
		if dense.Contains(seconds.First) {
			seconds.End = min(dense.End, counter.seconds.End, seconds.First-seconds.First%segment.PeriodSeconds+segment.PeriodSeconds)
		} else if !dense.IsEmpty() && seconds.First < dense.First {
			seconds.End = dense.First
		}
		var err error
		if pending.First = seconds.End; dense.Contains(seconds.First) && counter.getBucket(seconds.End-1) == counter.firstBucket {
			err = counter.addBucket(seconds)
		} else {
			err = reader.forEachSection(c.Filter.Signal, seconds, counter.addSection)
		}
		if err == nil {
			err = counter.flushBuckets(seconds.End)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *stepCounter) getBucket(second uint64) uint64 {
	return (second + c.count.StepSeconds - c.count.StepPhaseSeconds) / c.count.StepSeconds
}

// getBucketStart returns the first second of a bucket other than 0.
func (c *stepCounter) getBucketStart(bucket uint64) uint64 {
	return (bucket-1)*c.count.StepSeconds + c.count.StepPhaseSeconds
}

func (c *stepCounter) startBuckets(second uint64) {
	c.firstBucket = c.getBucket(second)
	c.seconds = segment.SecondRange{First: second, End: c.getBucketStart(c.firstBucket + c.bucketCount)}
}

// getFirstIndex returns the index in reader.sums of group 0 in one of c.seconds.
func (c *stepCounter) getFirstIndex(second uint64) uint32 {
	return uint32(c.getBucket(second)-c.firstBucket) * c.groupCount
}

// addBucket counts seconds, which are in the first bucket, with the help of the totals.
func (c *stepCounter) addBucket(seconds segment.SecondRange) error {
	err := c.reader.sumRange(c.count.Filter.Signal, seconds, c.mask)
	for group, sum := range c.reader.sums[:c.groupCount] {
		if sum != 0 {
			c.reader.groups = append(c.reader.groups, uint32(group))
		}
	}
	return err
}

var errUnorderedSeconds = frame.NewCorruptionError("the seconds of the count index are out of order or lack a row")

func (c *stepCounter) addSection(second uint64, _ uint32, cells []byte) error {
	if second < c.seconds.First {
		return errUnorderedSeconds
	}
	if second >= c.seconds.End {
		if err := c.flushBuckets(second); err != nil {
			return err
		}
		c.startBuckets(second)
	}
	firstIndex, mask := c.getFirstIndex(second), c.mask
	for sums := c.reader.sums[firstIndex:][:c.groupCount]; len(cells) >= timeCellBytes; cells = cells[timeCellBytes:] {
		cell := binary.LittleEndian.Uint32(cells)
		group := cell >> cellGroupShift & mask
		if int(group) >= len(sums) {
			return errUnknownService
		}
		if sums[group] == 0 {
			c.reader.groups = append(c.reader.groups, firstIndex+group)
		}
		sums[group] += cell & cellCountMask
	}
	return nil
}

// flushBuckets visits and clears the sums, which are complete before endSecond.
func (c *stepCounter) flushBuckets(endSecond uint64) error {
	reader, row := c.reader, &c.row
	for ; len(c.masked) > 0 && c.masked[0].getSecond() < endSecond; c.masked = c.masked[1:] {
		run := c.masked[0]
		if !c.seconds.Contains(run.getSecond()) {
			return errUnorderedSeconds
		}
		reader.sums[c.getFirstIndex(run.getSecond())+run.getGroup()&c.mask] -= run.getRowCount()
	}
	for _, index := range reader.groups {
		service, count := index%c.groupCount>>statusBits, reader.sums[index]
		if reader.sums[index] = 0; count == 0 {
			continue
		}
		if c.resources[service] == nil && service != noService {
			c.resources[service] = EncodeServiceResource(reader.services.Get(service))
		}
		row.Time, row.Resource, row.Status = c.seconds.First*page.NanosecondsPerSecond, c.resources[service], int32(index&statusMask)
		if index >= c.groupCount {
			row.Time = c.getBucketStart(c.firstBucket+uint64(index/c.groupCount)) * page.NanosecondsPerSecond
		}
		if err := c.visit(row, uint64(count)); err != nil {
			return err
		}
	}
	reader.groups = reader.groups[:0]
	return nil
}
