package segment

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// findHashToken gives each distinct resource and scope one inherited token.
func findHashToken(row *record.Row) {
	hash := sha256.Sum256(fmt.Append(nil, row.Resource, row.Scope))
	row.Subjects, row.InheritedTokenCount = append(row.Subjects[:0], record.SubjectDigest(hash[:16])), 1
}

// A Writer that has seen the rows of an erased subject must write the same bytes as a new one.
func TestSegmentIsIndependentOfEarlierUsesOfItsPool(t *testing.T) {
	reused := new(Pool)
	for seed := range uint64(maxSymbolLoadCount + 4) {
		rows := generateRows(seed, 100+int(seed*137%700))
		for index := range rows {
			if index%3 == 0 {
				rows[index].Scope, rows[index].Name = fmt.Append(nil, "scope-", seed, index%7), fmt.Append(nil, "name-", seed, index%11)
				rows[index].Resource = append(rows[index].Resource, encodeAttribute("user.id", fmt.Sprint(seed, index%5))...)
			}
		}
		encode := func(pool *Pool) []byte {
			var output memoryFile
			writer := NewWriter(t.Context(), &output, WriterOptions{PageBytes: 2000, IndexKey: testIndexKey, FindTokens: findHashToken, Pool: pool, Lifetime: Lifetime(seed % 3)})
			defer writer.Release()
			if seed%4 == 1 {
				half := len(rows) / 2
				require.NoError(t, writer.AddFiles([]*File{mustOpenBytes(t, encodeRows(t, rows[:half], 2000)), mustOpenBytes(t, encodeRows(t, rows[half:], 2000))}))
			} else {
				builder := pool.AcquireBuilder()
				defer pool.ReleaseBuilder(builder)
				builder.Add(rows)
				require.NoError(t, writer.AddBuilder(builder, newRiderPredicate(1, 2, 3)))
			}
			if seed%5 != 2 { // The other segments are abandoned.
				require.NoError(t, writer.Finish(testMetadata))
			}
			return output.data
		}
		if actual, expected := encode(reused), encode(new(Pool)); !bytes.Equal(actual, expected) {
			t.Errorf("seed %d: the %d bytes from a reused pool differ from the %d bytes from a new one", seed, len(actual), len(expected))
		}
	}
}

func TestPoolDropsWritersAfterTheirLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := WriterOptions{Pool: new(Pool)}
		acquire := func() *Writer { return NewWriter(t.Context(), new(memoryFile), options) }
		busy, idle := acquire(), acquire()
		idle.Release()
		busy.Release()
		time.Sleep(writerLifetime - time.Second)
		if acquire() != busy {
			t.Fatal("the Writer is new, expected the one that was released last")
		}
		time.Sleep(2 * time.Second)
		if busy.Release(); len(options.Pool.writers) != 0 {
			t.Errorf("the pool has %d writers, expected none", len(options.Pool.writers))
		}
	})
}
