package build_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/scan"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestBuffersOfALargeRecordAreNotKept(t *testing.T) {
	for valueBytes, isKept := range map[int]bool{10: true, 2 * page.MaxRetainedBytes: false} {
		rows, pool := segmenttest.GenerateRows(1, 1), new(build.Pool)
		rows[0].Rest = bytes.Repeat([]byte(" "), valueBytes)
		var output segmenttest.MemoryFile
		writer, builder := build.NewWriter(t.Context(), &output, build.WriterOptions{IndexKey: segmenttest.IndexKey, Pool: pool}), build.NewBuilder()
		builder.Add(rows)
		require.NoError(t, writer.AddBuilder(builder, nil))
		require.NoError(t, writer.Finish(segmenttest.Metadata))
		if writer.Release(); (pool.CountFreeWriters() == 1) != isKept {
			t.Errorf("the pool has %d writers after a value of %d bytes, expected isKept = %t", pool.CountFreeWriters(), valueBytes, isKept)
		}
		buffer := new(scan.PageBuffer)
		_, err := scan.New(segmenttest.MustOpenBytes(t, output.Data), &scan.Selection{Signal: rows[0].Signal, Columns: page.AllColumns}, nil, nil).ReadPage(0, buffer)
		require.NoError(t, err)
		if buffer.DropIfOversized(); reflect.ValueOf(buffer).Elem().IsZero() == isKept {
			t.Errorf("PageBuffer after a value of %d bytes: expected isKept = %t", valueBytes, isKept)
		}
	}
}

// findHashToken gives each distinct resource and scope one inherited token.
func findHashToken(row *record.Row) {
	hash := sha256.Sum256(fmt.Append(nil, row.Resource, row.Scope))
	row.Subjects, row.InheritedTokenCount = append(row.Subjects[:0], record.SubjectDigest(hash[:16])), 1
}

// A Writer that has seen the rows of an erased subject must write the same bytes as a new one.
func TestSegmentIsIndependentOfEarlierUsesOfItsPool(t *testing.T) {
	reused := new(build.Pool)
	for seed := range uint64(build.MaxSymbolLoadCount + 4) {
		rows := segmenttest.GenerateRows(seed, 100+int(seed*137%700))
		for index := range rows {
			if index%3 == 0 {
				rows[index].Scope, rows[index].Name = fmt.Append(nil, "scope-", seed, index%7), fmt.Append(nil, "name-", seed, index%11)
				rows[index].Resource = append(rows[index].Resource, segmenttest.EncodeAttribute("user.id", fmt.Sprint(seed, index%5))...)
			}
		}
		encode := func(pool *build.Pool) []byte {
			var output segmenttest.MemoryFile
			writer := build.NewWriter(t.Context(), &output, build.WriterOptions{PageBytes: 2000, IndexKey: segmenttest.IndexKey, FindTokens: findHashToken, Pool: pool, Lifetime: build.Lifetime(seed % 3)})
			defer writer.Release()
			if seed%4 == 1 {
				half := len(rows) / 2
				require.NoError(t, writer.AddFiles([]*segment.File{segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows[:half], 2000)), segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows[half:], 2000))}))
			} else {
				builder := pool.AcquireBuilder()
				defer pool.ReleaseBuilder(builder)
				builder.Add(rows)
				require.NoError(t, writer.AddBuilder(builder, segmenttest.NewRiderPredicate(1, 2, 3)))
			}
			if seed%5 != 2 { // The other segments are abandoned.
				require.NoError(t, writer.Finish(segmenttest.Metadata))
			}
			return output.Data
		}
		if actual, expected := encode(reused), encode(new(build.Pool)); !bytes.Equal(actual, expected) {
			t.Errorf("seed %d: the %d bytes from a reused pool differ from the %d bytes from a new one", seed, len(actual), len(expected))
		}
	}
}

func TestPoolDropsWritersAfterTheirLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := build.WriterOptions{Pool: new(build.Pool)}
		acquire := func() *build.Writer { return build.NewWriter(t.Context(), new(segmenttest.MemoryFile), options) }
		busy, idle := acquire(), acquire()
		idle.Release()
		busy.Release()
		time.Sleep(build.WriterLifetime - time.Second)
		if acquire() != busy {
			t.Fatal("the Writer is new, expected the one that was released last")
		}
		time.Sleep(2 * time.Second)
		if busy.Release(); options.Pool.CountFreeWriters() != 0 {
			t.Errorf("the pool has %d writers, expected none", options.Pool.CountFreeWriters())
		}
	})
}
