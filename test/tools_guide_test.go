//go:build linux

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// guidePrelude replaces each pause of the guide with the condition that it stands for, so that the test assumes no speed.
const guidePrelude = `
trap 'kill -CONT $FROZEN 2> /dev/null || true' EXIT
is_pause_over() {
  case $pause_count in
  1) [ "$(tombline query --count) $(tombline query --signal logs --count)" = "2 3" ] ;;
  2) tombline cluster | grep '^n3 .* down ' ;;
  esac
}
sleep() {
  pause_count=$((pause_count + 1)) SECONDS=0
  until is_pause_over; do
    [ $SECONDS -lt 180 ] || exit 1
    command sleep 0.2
  done
}
`

// TestGuideCommandsWork runs the shell blocks of the guide in order, and finds the outputs that it explains.
func TestGuideCommandsWork(t *testing.T) {
	harness.SkipUnlessSlow(t)
	harness.MarkCPUBound(t)
	guide, err := os.ReadFile("../docs/guide.md")
	require.NoError(t, err)
	directory, basePort := t.TempDir(), harness.ReservePorts(t, 30)
	program := filepath.Join(directory, "tombline")
	if output, err := newShellCommand(fmt.Sprintf("go build -o %q ./cmd/tombline", program)).CombinedOutput(); err != nil {
		t.Fatalf("go build returned %v:\n%s", err, output)
	}
	startDemo(t, fmt.Sprintf("cd %q && ./tombline dev --dir data --base-port %d", directory, basePort))

	script := guidePrelude
	for _, block := range shellBlockPattern.FindAllStringSubmatch(string(guide), -1) {
		script += block[1]
	}
	command := newShellCommand(script, fmt.Sprint("TOMBLINE_URL=http://127.0.0.1:", basePort+1), "PATH="+directory+":"+os.Getenv("PATH"))
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("the commands returned %v:\n%s", err, output)
	}
	remainingOutput := string(output)
	for _, expected := range []string{
		"Idempotent-Replayed: true", "409 Conflict", "charged user_id=48213007", "pickup=Storgata 1", "payments      3", "3 rows, 1 parts",
		"2 records match", "the person's traces: 1", "State:           blocked", "Removed records:  3", "Idempotent-Replayed: true",
		"2 dropped because they match an erased subject", "4 later records were dropped", "2 rows, 1 parts",
		"Signature:          valid", "Downloaded export:", "(user.id) is erased",
	} {
		var found bool
		if _, remainingOutput, found = strings.Cut(remainingOutput, expected); !found || !strings.Contains(string(guide), expected) {
			t.Fatalf("the guide or, in its order, the output lacks %q:\n%s", expected, output)
		}
	}
}
