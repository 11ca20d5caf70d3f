package export

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestAuditTellsADamagedUnfinishedPartFromATornOne(t *testing.T) {
	const blockCount = 3
	var intact []byte
	for index := range blockCount {
		var text []byte
		for len(text) < 1000 {
			text = fmt.Appendf(text, "%x", sha256.Sum256(fmt.Append(text, index)))
		}
		intact = append(intact, encodeBlock(nil, []record.Row{{Signal: record.Logs, Body: wire.AppendBytes(nil, 1, text)}})...)
	}
	audit := func(data []byte) (rowCount int, err error) {
		fs := vfs.NewMem()
		require.NoError(t, platform.WriteFileAtomically(fs, "/part"+sourceSuffix, data))
		err = AuditFile(fs, "/part"+sourceSuffix, func(*record.Row) { rowCount++ })
		return rowCount, err
	}
	for offset := range intact {
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 1 << (offset % 8)
		if rowCount, err := audit(damaged); err == nil && rowCount < blockCount {
			t.Errorf("a flip at offset %d gives %d rows and no error, expected %d or an error", offset, rowCount, blockCount)
		}
		_, err := audit(intact[:offset])
		require.NoError(t, err)
		if offset%512 == 0 {
			torn := bytes.Clone(intact)
			clear(torn[offset:min(offset+512, len(torn))])
			_, err := audit(torn)
			require.NoError(t, err)
		}
	}
}
