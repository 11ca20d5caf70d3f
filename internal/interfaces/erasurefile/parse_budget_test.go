package erasurefile

import (
	"bytes"
	"context"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestSmallNodeParsesOneLargeFileAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		previousLimit := debug.SetMemoryLimit(614 << 20)
		budget := newParseBudget()
		debug.SetMemoryLimit(previousLimit)
		acquire := func(rowCount int) (func(), error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return budget.acquire(ctx, bytes.Repeat([]byte("usr_1\n"), rowCount))
		}
		release, err := acquire(250_000)
		require.NoError(t, err)
		if _, err := acquire(250_000); err == nil {
			t.Error("two files of 250,000 rows are parsed at once, expected one")
		}
		_, err = acquire(10_000)
		require.NoError(t, err)
		release()
		_, err = acquire(250_000)
		require.NoError(t, err)
	})
}
