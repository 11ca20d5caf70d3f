package partition

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/platform"
)

func TestStartRefusesLogsWithoutIdempotencyRecords(t *testing.T) {
	env := platform.Env{FS: vfs.NewMem()}
	if err := platform.CreateDirectory(env.FS, "/log/0-1"); err != nil {
		t.Fatal(err)
	}
	_, err := Start(env, Config{Directory: "/log", IdempotencyDirectory: "/idempotency"})
	if err == nil || !strings.Contains(err.Error(), "/idempotency is missing") {
		t.Fatalf("Start() = %v, expected an error that names the missing directory", err)
	}
}
