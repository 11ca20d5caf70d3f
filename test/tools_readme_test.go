//go:build linux

package test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

var shellBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")

// newShellCommand returns a command that runs script in the root of the repository and stops at its first error.
func newShellCommand(script string, environment ...string) *exec.Cmd {
	command := exec.Command("bash", "-e", "-c", script)
	command.Dir, command.Env = "..", append(os.Environ(), environment...)
	return command
}

// startDemo runs script until the test ends, and returns its output through the line that reports a running cluster.
func startDemo(t *testing.T, script string) string {
	t.Helper()
	command := newShellCommand(script)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	pipe, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	lines := bufio.NewScanner(pipe)
	t.Cleanup(func() {
		// "go run" does not forward signals, so the whole group gets one, as it does from a terminal.
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGINT) // The group is gone if the demo has failed.
		for lines.Scan() {
			t.Log(lines.Text())
		}
		_ = command.Wait() // "go run" exits with 1 after SIGINT.
	})
	var output strings.Builder
	for lines.Scan() {
		fmt.Fprintln(&output, lines.Text())
		if strings.HasPrefix(lines.Text(), "The cluster is running") {
			return output.String()
		}
	}
	t.Fatalf("%s ended:\n%s", script, &output)
	return ""
}

// TestReadmeCommandsWork runs the commands as printed, with a data directory, ports and a GOPATH of its own.
func TestReadmeCommandsWork(t *testing.T) {
	harness.SkipUnlessSlow(t)
	harness.MarkCPUBound(t)
	readme, err := os.ReadFile("../README.md")
	require.NoError(t, err)
	blocks := shellBlockPattern.FindAllStringSubmatch(string(readme), -1)
	if len(blocks) != 2 {
		t.Fatalf("the README has %d shell blocks, expected 2", len(blocks))
	}
	firstCommand, _, _ := strings.Cut(blocks[0][1], "#")
	basePort := harness.ReservePorts(t, 30)
	output := startDemo(t, fmt.Sprintf("%s --dir %q --base-port %d", firstCommand, filepath.Join(t.TempDir(), "data"), basePort))
	for _, expected := range []string{"It is completed after", "60 of its 60 records are dropped", "A query finds 0 records for the rider", "records are intact"} {
		if !strings.Contains(output, expected) {
			t.Fatalf("the output of the demo lacks %q:\n%s", expected, output)
		}
	}

	moduleCache, err := exec.Command("go", "env", "GOMODCACHE").Output()
	require.NoError(t, err)
	goPath := t.TempDir()
	clientOutput, err := newShellCommand(blocks[1][1], fmt.Sprint("TOMBLINE_URL=http://127.0.0.1:", basePort+1),
		"GOBIN=", "GOPATH="+goPath, "GOMODCACHE="+strings.TrimSpace(string(moduleCache)), "PATH="+goPath+"/bin:"+os.Getenv("PATH")).CombinedOutput()
	if err != nil || !strings.Contains(string(clientOutput), "completed") {
		t.Fatalf("the client commands returned %v, expected a completed erasure:\n%s", err, clientOutput)
	}
}
