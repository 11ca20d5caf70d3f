package transport

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestSlowInputCausesPongsUnlessOtherFramesAreWritten(t *testing.T) {
	for isWriting, expectedCount := range map[bool]int{false: 5, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			const readCount, readBytes = 20, progressBytes / 2
			c := new(connection)
			reader := &progressReader{source: bytes.NewReader(make([]byte, readCount*readBytes)), connection: c}
			for range readCount {
				c.hasWritten.Store(isWriting)
				time.Sleep(100 * time.Millisecond)
				_, err := reader.Read(make([]byte, readBytes))
				require.NoError(t, err)
			}
			if len(c.queue) != expectedCount {
				t.Errorf("with isWriting=%t, 2 s of input caused %d pongs, expected %d", isWriting, len(c.queue), expectedCount)
			}
		})
	}
}
