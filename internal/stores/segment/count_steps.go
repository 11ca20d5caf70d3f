package segment

import "github.com/torvik/tombline/internal/records/record"

// maxStepSumCount bounds the sums of the buckets that are counted at once.
const maxStepSumCount = 1 << 19

// stepCounter sums time cells by bucket and group. Element bucket×groupCount + group of
// reader.sums belongs to the bucket-th bucket of seconds.
type stepCounter struct {
	selection        *Selection
	reader           *countReader
	visit            func(row *record.Row, count uint64) error
	mask, groupCount uint32
	bucketCount      uint64
	seconds          secondRange
	firstBucket      uint64
	// masked holds the rows that are not subtracted yet.
	masked []countedRun
	// resources caches the results of encodeServiceResource.
	resources [][]byte
	row       record.Row
}

// countByStep visits rows for each time bucket and each group within mask.
func (s *Scan) countByStep(reader *countReader, mask uint32, masked []countedRun, visit func(row *record.Row, count uint64) error) error {
	c := stepCounter{
		selection: s.selection, reader: reader, visit: visit, mask: mask, groupCount: uint32(len(reader.sums)), bucketCount: 1, masked: masked,
		resources: make([][]byte, len(reader.sums)>>statusBits), row: record.Row{Signal: s.selection.Signal},
	}
	c.resources[noService] = encodeServiceResource(reader.selectedValue)
	// The seconds of a dense period start again in each zone, so its buckets are counted together.
	pending := s.indexed.seconds
	dense := s.file.Header().Times.Tables[s.selection.Signal-1].getDenseSeconds().intersect(pending)
	if !dense.isEmpty() {
		c.bucketCount = min(periodSeconds/s.selection.StepSeconds+2, uint64(maxStepSumCount/c.groupCount))
		reader.sums = resize(reader.sums, int(c.bucketCount)*len(reader.sums))
		clear(reader.sums)
	}
	for !pending.isEmpty() {
		c.startBuckets(pending.first)
		seconds := pending
		if dense.contains(seconds.first) {
			seconds.end = min(dense.end, c.seconds.end, seconds.first-seconds.first%periodSeconds+periodSeconds)
		} else if !dense.isEmpty() && seconds.first < dense.first {
			seconds.end = dense.first
		}
		var err error
		if pending.first = seconds.end; dense.contains(seconds.first) && c.getBucket(seconds.end-1) == c.firstBucket {
			err = c.addBucket(seconds)
		} else {
			err = reader.forEachSection(s.selection.Signal, seconds, c.addSection)
		}
		if err == nil {
			err = c.flushBuckets(seconds.end)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *stepCounter) getBucket(second uint64) uint64 {
	return (second + c.selection.StepSeconds - c.selection.StepPhaseSeconds) / c.selection.StepSeconds
}

// getBucketStart returns the first second of a bucket other than 0.
func (c *stepCounter) getBucketStart(bucket uint64) uint64 {
	return (bucket-1)*c.selection.StepSeconds + c.selection.StepPhaseSeconds
}

func (c *stepCounter) startBuckets(second uint64) {
	c.firstBucket = c.getBucket(second)
	c.seconds = secondRange{second, c.getBucketStart(c.firstBucket + c.bucketCount)}
}

// getFirstIndex returns the index in reader.sums of group 0 in one of c.seconds.
func (c *stepCounter) getFirstIndex(second uint64) uint32 {
	return uint32(c.getBucket(second)-c.firstBucket) * c.groupCount
}

// addBucket counts seconds, which are in the first bucket, with the help of the totals.
func (c *stepCounter) addBucket(seconds secondRange) error {
	err := c.reader.sumRange(c.selection.Signal, seconds, c.mask)
	for group, sum := range c.reader.sums[:c.groupCount] {
		if sum != 0 {
			c.reader.groups = append(c.reader.groups, uint32(group))
		}
	}
	return err
}

var errUnorderedSeconds = newCorruptionError("the seconds of the count index are out of order or lack a row")

func (c *stepCounter) addSection(second uint64, _ uint32, cells []byte) error {
	if second < c.seconds.first {
		return errUnorderedSeconds
	}
	if second >= c.seconds.end {
		if err := c.flushBuckets(second); err != nil {
			return err
		}
		c.startBuckets(second)
	}
	firstIndex, mask := c.getFirstIndex(second), c.mask
	for sums := c.reader.sums[firstIndex:][:c.groupCount]; len(cells) >= timeCellBytes; cells = cells[timeCellBytes:] {
		cell := littleEndian.Uint32(cells)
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
	for ; len(c.masked) > 0 && c.masked[0].second < endSecond; c.masked = c.masked[1:] {
		run := c.masked[0]
		if !c.seconds.contains(run.second) {
			return errUnorderedSeconds
		}
		reader.sums[c.getFirstIndex(run.second)+run.group&c.mask] -= run.rowCount
	}
	for _, index := range reader.groups {
		service, count := index%c.groupCount>>statusBits, reader.sums[index]
		if reader.sums[index] = 0; count == 0 {
			continue
		}
		if c.resources[service] == nil && service != noService {
			c.resources[service] = encodeServiceResource(reader.services.get(service))
		}
		row.Time, row.Resource, row.Status = c.seconds.first*nanosecondsPerSecond, c.resources[service], int32(index&statusMask)
		if index >= c.groupCount {
			row.Time = c.getBucketStart(c.firstBucket+uint64(index/c.groupCount)) * nanosecondsPerSecond
		}
		if err := c.visit(row, uint64(count)); err != nil {
			return err
		}
	}
	reader.groups = reader.groups[:0]
	return nil
}
