package segment_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/scan"
	"github.com/torvik/tombline/internal/stores/segment/scrub"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

var (
	benchmarkRunCount     = flag.Int("segment.runs", 120, "runs of a block")
	benchmarkRiderModel   = flag.String("segment.riders", string(workload.Scattered), "rider model")
	benchmarkScrubsCounts = flag.Bool("segment.counts", true, "include the count index in the cost of a scrub")
	benchmarkCold         = flag.Bool("segment.cold", false, "evict the file from the page cache before each scrub, and sync it after")
	benchmarkPhones       = flag.Bool("segment.phones", false, "give the root spans of each rider and run their own resource")
)

const (
	runRowCount    = 533_000
	roundDuration  = 30 * time.Second
	rowShardCount  = 192
	partitionCount = 72
	// entriesPerSecond is the rate of one partition.
	entriesPerSecond = 92
	shardRiderCount  = workload.DefaultRiderCount / rowShardCount
)

// shardWorkload generates the rows of one row shard. It moves each trace of the standard workload
// to a rider of the shard, which gives the density of a workload rowShardCount times as large.
type shardWorkload struct {
	*workload.Workload
	matcher *subject.Matcher
	// owners is by the rank of a rider in the shard.
	owners []record.Owner
}

func newShardWorkload(b *testing.B) *shardWorkload {
	matcher, err := subject.NewMatcher([32]byte{1}, subject.DefaultRules())
	require.NoError(b, err)
	s := &shardWorkload{Workload: workload.New(workload.Config{Seed: 1, Profile: workload.Profile(*benchmarkProfile), Traits: workload.RealisticTraits, ReplayFraction: 0.02}), matcher: matcher}
	for rider := range workload.Rider(shardRiderCount) {
		row := record.Row{Signal: record.Traces, Attributes: segmenttest.EncodeAttribute(workload.RiderKey, s.RiderID(rider))}
		matcher.SetSubjects(&row)
		s.owners = append(s.owners, record.Owner{Digest: row.Subjects[0], Key: 0x9E3779B9})
	}
	return s
}

func hashPair(first, second uint64) uint64 {
	return encoding.MixWords(encoding.MixWords(first+1, 0x9E3779B97F4A7C15)^second, 0xD6E8FEB86659FD93)
}

// pickRider returns the rider of the trace with traceKey.
func pickRider(traceKey uint64, now time.Time) workload.Rider {
	// A burst has 8 of the 1,250 traces that the riders of a shard send each second.
	slotCount, duration := uint64(2730), 17*time.Second
	if workload.RiderModel(*benchmarkRiderModel) == workload.Rides {
		slotCount, duration = shardRiderCount/108, 20*time.Minute
	}
	slot := hashPair(traceKey%slotCount, 0)
	fraction := float64(hashPair(slot, (uint64(now.UnixNano())+slot>>8)/uint64(duration))>>11) / (1 << 53)
	const zipfOffset = 100.0 / rowShardCount
	return workload.Rider(zipfOffset*math.Pow(1+shardRiderCount/zipfOffset, fraction) - zipfOffset)
}

func (s *shardWorkload) fillRun(builder *build.Builder, run int) error {
	generator, start := s.NewGenerator(uint64(run)), time.Unix(1_800_000_000, 0).Add(time.Duration(run)*roundDuration)
	var request workload.Batch
	var batch record.Batch
	for batchIndex := uint64(0); builder.RowCount() < runRowCount; batchIndex++ {
		generator.Next(&request, start.Add(roundDuration*time.Duration(builder.RowCount())/runRowCount))
		batch.Reset()
		if _, err := otlp.Parse(&batch, request.Signal, request.Body); err != nil {
			return err
		}
		for index, trace := range request.Traces {
			row := &batch.Rows[index]
			// In the larger workload, no two traces of a batch share a shard.
			entry := hashPair(batchIndex, trace.Key)
			partition, elapsed := entry%partitionCount, (run*runRowCount+builder.RowCount())*int(roundDuration/time.Second)*entriesPerSecond/runRowCount
			row.Position = record.Position{Partition: uint32(partition), Offset: logpos.Offset(hashPair(partition, 1)>>36 + uint64(elapsed) + entry>>32%(5*entriesPerSecond)), Ordinal: uint32(index)}
			for position, original := range trace.Riders {
				if original == workload.NoRider {
					continue
				}
				rider := pickRider(trace.Key+uint64(position), start)
				if row.Owners = append(row.Owners, s.owners[rider]); original == request.Riders[index] {
					s.replaceRider(row, original, rider, run)
				}
			}
		}
		s.matcher.FillSubjects(&batch)
		builder.Add(batch.Rows)
	}
	return nil
}

func (s *shardWorkload) replaceRider(row *record.Row, original, rider workload.Rider, run int) {
	originalID, id := []byte(s.RiderID(original)), s.RiderID(rider)
	for _, field := range []*[]byte{&row.Attributes, &row.Body, &row.Rest} {
		*field = bytes.ReplaceAll(*field, originalID, []byte(id))
	}
	if *benchmarkPhones {
		row.Resource = wire.AppendBytes(nil, 1, slices.Concat(segmenttest.EncodeAttribute("service.name", "rider-app"), segmenttest.EncodeAttribute(workload.RiderKey, id),
			segmenttest.EncodeAttribute("device.id", s.DeviceID(rider)), segmenttest.EncodeAttribute("app.state", fmt.Sprintf("%300d", run))))
	}
}

// newPredicate erases the rider with rank, as a store does.
func (s *shardWorkload) newPredicate(rank int) *match.Predicate {
	erased := s.owners[rank]
	return &match.Predicate{
		Fingerprints: []uint64{page.FingerprintSubject(erased.Digest)},
		MatchOwner:   func(owner record.Owner) (bool, error) { return owner == erased, nil },
		Confirm: func(row *record.Row) (bool, error) {
			s.matcher.SetSubjects(row)
			isOwned := slices.Contains(row.Owners, erased)
			row.Owners = slices.DeleteFunc(row.Owners, func(owner record.Owner) bool { return owner == erased })
			return slices.Contains(row.Subjects, erased.Digest) || isOwned && len(row.NamedSubjects()) == 0, nil
		},
	}
}

func writeSegmentFile(path string, options build.WriterOptions, addRows func(*build.Writer) error) (*segment.File, error) {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	writer := build.NewWriter(context.Background(), file, options)
	defer writer.Release()
	if err = addRows(writer); err == nil {
		err = writer.Finish(segmenttest.Metadata)
	}
	if err != nil {
		return nil, err
	}
	return segment.Open(file, segment.NewCache(64<<20), options.IndexKey, options.FindTokens)
}

// writeRuns writes a segment for each of the runs that fill supplies.
func writeRuns(b *testing.B, options build.WriterOptions, fill func(builder *build.Builder, run int) error) (runs []*segment.File, bytesPerRow float64) {
	directory, runs := b.TempDir(), make([]*segment.File, *benchmarkRunCount)
	var group errgroup.Group
	group.SetLimit(6)
	for run := range runs {
		group.Go(func() error {
			builder := options.Pool.AcquireBuilder()
			defer options.Pool.ReleaseBuilder(builder)
			err := fill(builder, run)
			if err == nil {
				runs[run], err = writeSegmentFile(filepath.Join(directory, fmt.Sprint(run)), options, func(w *build.Writer) error { return w.AddBuilder(builder, nil) })
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
	return runs, float64(runs[0].Header().SizeBytes) / float64(runs[0].Header().RowCount())
}

// measureCPU returns the CPU time that the process uses during work.
func measureCPU(b *testing.B, work func()) time.Duration {
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	work()
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

// measurePeakHeap returns the most bytes that are alive at a garbage collection during work.
func measurePeakHeap(work func()) (peakBytes uint64) {
	defer debug.SetGCPercent(debug.SetGCPercent(10))
	runtime.GC()
	done, samples := make(chan struct{}), []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	go func() {
		defer close(done)
		work()
	}()
	for {
		select {
		case <-done:
			return peakBytes
		case <-time.After(20 * time.Millisecond):
			metrics.Read(samples)
			peakBytes = max(peakBytes, samples[0].Value.Uint64())
		}
	}
}

// mergeRuns returns the block of runs, and logs the cost of merging them under a merge mask.
func mergeRuns(b *testing.B, options build.WriterOptions, runs []*segment.File) (block *segment.File) {
	var cpuTime time.Duration
	var contents []build.PageContent
	var err error
	peakBytes := measurePeakHeap(func() {
		cpuTime = measureCPU(b, func() {
			block, err = writeSegmentFile(filepath.Join(b.TempDir(), "block"), options, func(w *build.Writer) error {
				w.OnPage = func(_ int64, _ int, content build.PageContent) error {
					contents = append(contents, slices.Clone(content))
					return nil
				}
				return w.AddFiles(runs)
			})
		})
	})
	require.NoError(b, err)
	header := block.Header()
	b.Logf("merge: %d rows in %d pages, %.1f B/row, %d ns/row, peak heap %d MiB", header.RowCount(), len(contents),
		float64(header.SizeBytes)/float64(header.RowCount()), int64(cpuTime)/header.RowCount(), peakBytes>>20)
	return block
}

// logColumnSizes logs the bytes a row of each stored column, from a sample of the pages.
func logColumnSizes(b *testing.B, f *segment.File) {
	var p page.Page
	var sizes [page.StoredColumnCount]float64
	rowCount := 0
	for number := uint32(0); number < f.Header().Pages.Count; number += 7 {
		require.NoError(b, f.LoadPage(&p, number, page.EveryColumn))
		for column, stored := range p.Columns {
			sizes[column] += float64(len(stored))
		}
		rowCount += len(p.Rows)
	}
	for column := range sizes {
		sizes[column] /= float64(rowCount)
	}
	b.Logf("B/row by stored column: %.2f; dictionary bytes %d", sizes, f.Header().DictionaryBytes)
}

// logScrubCost erases count uniformly chosen riders from f, each with nothing of f decoded.
func logScrubCost(b *testing.B, name string, f *segment.File, count int, newPredicate func(rank int) *match.Predicate) {
	var times []time.Duration
	var total time.Duration
	var rowCount, pageCount, writeCount, patchBytes, indexWriteCount, indexBytes int
	for _, rank := range rand.New(rand.NewPCG(1, 1)).Perm(shardRiderCount)[:count] {
		f.Cache.RemoveFile(f)
		sync := func(vfs.File) error { return nil }
		if *benchmarkCold {
			sync = vfs.File.SyncData
			require.NoError(b, f.Frames.SyncWith(func(file vfs.File) error {
				return errors.Join(file.SyncData(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			}))
		}
		pageCountBefore := pageCount
		cpuTime := measureCPU(b, func() {
			scrub, err := scrub.New(f, newPredicate(rank))
			require.NoError(b, err)
			for pageCount += scrub.CountPages(); !scrub.IsDone(); {
				patch, err := scrub.PlanPatch(256)
				if require.NoError(b, err); patch != nil {
					require.NoError(b, f.Apply(patch, sync))
					rowCount, writeCount, patchBytes = rowCount+patch.RemovedRowCount, writeCount+len(patch.Overwrites), patchBytes+patch.SizeBytes()
					count, sizeBytes := segmenttest.MeasureCountWrites(f.Header(), patch.Overwrites)
					indexWriteCount, indexBytes = indexWriteCount+count, indexBytes+sizeBytes
				}
			}
		})
		if pageCount > pageCountBefore {
			times, total = append(times, cpuTime), total+cpuTime
		}
	}
	slices.Sort(times)
	if present := len(times); present > 0 {
		b.Logf("scrub of %s: %d of %d riders present, with a mean of %d rows, %d pages, %d writes and %d bytes; CPU mean %v, median %v, maximum %v", name, present, count,
			rowCount/present, pageCount/present, writeCount/present, patchBytes/present, total/time.Duration(present), times[present/2], times[present-1])
		b.Logf("the count index has %d of the writes and %d of the bytes", indexWriteCount/present, indexBytes/present)
	}
}

// BenchmarkBlock builds, merges and scrubs one row shard of an hour. Run it with -benchtime 1x -v.
func BenchmarkBlock(b *testing.B) {
	shard := newShardWorkload(b)
	options := build.WriterOptions{FindTokens: shard.matcher.SetSubjects, Pool: new(build.Pool)}
	runs, bytesPerRow := writeRuns(b, options, shard.fillRun)
	b.Logf("run: %.1f B/row", bytesPerRow)
	logColumnSizes(b, runs[0])
	options.Pool = nil
	block := mergeRuns(b, options, runs)
	logColumnSizes(b, block)
	if !*benchmarkScrubsCounts {
		for _, f := range []*segment.File{runs[0], block} {
			f.Header().Counts, f.Header().Times = segment.CountIndex{}, segment.TimeIndex{}
		}
	}
	logScrubCost(b, "a run", runs[0], 3000, shard.newPredicate)
	logScrubCost(b, "the block", block, 3000, shard.newPredicate)
}

// BenchmarkLinks measures the link rows of a cut segment, and one link shard of an hour. Run it with -benchtime 1x -v.
func BenchmarkLinks(b *testing.B) {
	const cutLinkCount, runLinkCount = 25_000, 340_000
	generateDigest := func(random *rand.Rand) (digest [16]byte) {
		page.StoreTraceID(&digest, [2]uint64{random.Uint64(), random.Uint64()})
		return digest
	}
	generateLinks := func(run, count int, ownedFraction float64) []record.Row {
		random, rows := rand.New(rand.NewPCG(uint64(run), 1)), make([]record.Row, count)
		for index := range rows {
			rows[index] = record.Row{Signal: record.Links, TraceID: generateDigest(random), Time: uint64(time.Duration(run)*roundDuration + time.Duration(index/12_000)*time.Second)}
			if count == cutLinkCount {
				rows[index].Position.Offset = logpos.Offset(index / 125)
			}
			if random.Float64() < ownedFraction {
				rows[index].Owners = []record.Owner{{Digest: generateDigest(random), Key: 0x9E3779B9}}
			}
		}
		return rows
	}
	const repeatCount = 200
	var output discardingOutput
	options, builder, cut := build.WriterOptions{Pool: new(build.Pool)}, build.NewBuilder(), generateLinks(0, cutLinkCount, 1)
	cpuTime := measureCPU(b, func() {
		for range repeatCount {
			builder.Reset()
			for rows := range slices.Chunk(cut, 125) {
				builder.Add(rows)
			}
			writer := build.NewWriter(context.Background(), &output, options)
			require.NoError(b, writer.AddBuilder(builder, nil))
			require.NoError(b, writer.Finish(segmenttest.Metadata))
			writer.Release()
		}
	})
	b.Logf("cut segment: %.1f B/row, %d ns/row", float64(output.sizeBytes)/repeatCount/cutLinkCount, cpuTime/repeatCount/cutLinkCount)

	runs, bytesPerRow := writeRuns(b, options, func(builder *build.Builder, run int) error {
		builder.Add(generateLinks(run, runLinkCount, 0.75))
		return nil
	})
	b.Logf("run: %.1f B/row", bytesPerRow)
	options.Pool = nil
	block := mergeRuns(b, options, runs)
	cpuTime = measureCPU(b, func() { require.NoError(b, block.ForEachRow(func(*record.Row) error { return nil })) })
	b.Logf("decoding: %d ns/row", int64(cpuTime)/block.Header().RowCount())
	selection := scan.Selection{Signal: record.Links}
	for _, row := range generateLinks(len(runs), runLinkCount, 0) {
		selection.TraceDigests = append(selection.TraceDigests, row.TraceID)
	}
	slices.SortFunc(selection.TraceDigests, segmenttest.CompareTraceDigests)
	// The first lookup fills the filter.
	for _, f := range []*segment.File{runs[0], runs[0], block, block} {
		pageCount := 0
		cpuTime = measureCPU(b, func() {
			require.NoError(b, scan.New(f, &selection, nil, nil).ForEachPage(func(scan.PageSummary) { pageCount++ }))
		})
		b.Logf("%d absent traces among %d rows: %d pages, %v", runLinkCount, f.Header().RowCount(), pageCount, cpuTime)
	}
}
