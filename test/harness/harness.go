// Package harness runs real "tombline dev" clusters for tests: one process a
// node, on free loopback ports, in a temporary directory.
//
// Every process that a test starts through it has ended when the test ends. Its
// functions fail the test on error, so they must run on the test's goroutine.
package harness

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	// Timeout bounds every wait. It is far above any expected time, so that a
	// busy two-core machine passes.
	Timeout      = 3 * time.Minute
	pollInterval = 100 * time.Millisecond
	// minParallelTestCount is the least default of -parallel. The tests that run in parallel
	// mostly wait, so this many fill two cores.
	minParallelTestCount = 6
	// minSpareCoreCount cores run all tests that load the CPU at the same time.
	minSpareCoreCount = 16
)

var (
	binaryDirectory string
	buildOnce       = sync.OnceValue(buildBinaries)
)

// Main is the TestMain of a package that uses the harness.
func Main(m *testing.M) {
	// m.Run parses the command line afterwards.
	err := flag.Set("test.parallel", strconv.Itoa(max(minParallelTestCount, runtime.GOMAXPROCS(0)/3)))
	if err != nil {
		panic(err)
	}
	if binaryDirectory, err = os.MkdirTemp("", "tombline-binaries-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

// MarkCPUBound replaces t.Parallel in a test that loads the CPU. The test runs alone unless the machine has cores to spare.
func MarkCPUBound(t *testing.T) {
	if runtime.GOMAXPROCS(0) >= minSpareCoreCount {
		t.Parallel()
	}
}

// GetBinary returns the path of "tombline" or "tombline-load". The first call builds both.
func GetBinary(t testing.TB, name string) string {
	t.Helper()
	if binaryDirectory == "" {
		t.Fatal("TestMain must call harness.Main")
	}
	if err := buildOnce(); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(binaryDirectory, name)
}

func buildBinaries() error {
	_, sourcePath, _, _ := runtime.Caller(0)
	root := filepath.Join(filepath.Dir(sourcePath), "..", "..")
	// "go test" caches a result until a directory that the test has read changes.
	// It does not see the sources that a child process compiles.
	for _, name := range []string{"client", "cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(root, name), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return err
		}
	}
	// Omitting DWARF halves the link time.
	command := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-o", binaryDirectory, "./cmd/tombline", "./cmd/tombline-load")
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build the binaries: %w\n%s", err, output)
	}
	return nil
}

// WaitUntil polls check until it returns nil, and fails the test with its last
// error after Timeout.
func WaitUntil(t testing.TB, description string, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting until %s: %v", Timeout, description, err)
		}
	}
}

// The blocks are below the ephemeral ports, so no outgoing connection takes the
// port of a node that is down.
const (
	firstPort      = 20000
	portBlockSize  = 200
	portBlockCount = 60
)

// ReservePorts returns the first of portCount consecutive free loopback ports.
// Until the test ends, no other user of the harness gets them, in any process:
// a listener on the last port of the block is its lock.
func ReservePorts(t testing.TB, portCount int) int {
	t.Helper()
	if portCount >= portBlockSize {
		t.Fatalf("portCount = %d, expected less than %d", portCount, portBlockSize)
	}
	for _, block := range rand.Perm(portBlockCount) {
		basePort := firstPort + block*portBlockSize
		lock, err := listenOnPort(basePort + portBlockSize - 1)
		if err != nil {
			continue
		}
		if arePortsFree(basePort, portCount) {
			t.Cleanup(func() { lock.Close() })
			return basePort
		}
		lock.Close()
	}
	t.Fatalf("no block of %d free ports", portCount)
	return 0
}

func listenOnPort(port int) (net.Listener, error) {
	return net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(port)))
}

func arePortsFree(basePort, portCount int) bool {
	for offset := range portCount {
		listener, err := listenOnPort(basePort + offset)
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}

// FindProgram returns the path of the program name, and skips the test if it is not on PATH.
func FindProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skipf("%s is not on PATH", name)
	}
	return path
}

// StartProgram runs arguments until the test ends or calls kill, and prints their output if it has failed.
func StartProgram(t testing.TB, arguments ...string) (kill func()) {
	t.Helper()
	logPath := filepath.Join(t.TempDir(), "output.log")
	process := startProcess(t, arguments, logPath, syscall.SIGKILL)
	t.Cleanup(func() {
		stopProcess(t, process, syscall.SIGKILL)
		if output, _ := os.ReadFile(logPath); t.Failed() {
			t.Logf("output of %s:\n%s", arguments[0], output)
		}
	})
	return func() { stopProcess(t, process, syscall.SIGKILL) }
}
