package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/load"
)

const (
	// waitTimeout bounds each wait for a server.
	waitTimeout  = 10 * time.Minute
	stopTimeout  = time.Minute
	pollInterval = 100 * time.Millisecond
	// maxIdleCPUFraction of one CPU is the most that an idle server uses.
	maxIdleCPUFraction = 0.07
	logTailBytes       = 1000
)

// process is a child process whose output goes to a file.
type process struct {
	*os.Process
	logPath string
	exited  chan struct{}
}

// startProcess runs arguments on the CPUs of r, with environment added to that of this process.
func (r *runner) startProcess(arguments []string, environment ...string) (*process, error) {
	if r.cpus != "" {
		arguments = append([]string{"taskset", "-c", r.cpus}, arguments...)
	}
	logFile, err := os.CreateTemp(r.directory, "*.log")
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.Env = logFile, logFile, append(os.Environ(), environment...)
	if err := command.Start(); err != nil {
		return nil, err
	}
	p := &process{Process: command.Process, logPath: logFile.Name(), exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // waitUntilReady reports an early exit.
		close(p.exited)
	}()
	return p, nil
}

// checkPortsFree fails if a loopback port from firstPort on is in use. The load
// would otherwise go to the server that has it.
func checkPortsFree(firstPort, portCount int) error {
	for port := firstPort; port < firstPort+portCount; port++ {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err != nil {
			return fmt.Errorf("choose another base port: %w", err)
		}
		listener.Close()
	}
	return nil
}

// waitUntilExited waits for a process of any parent. A killed node holds its directory lock until its system calls have returned.
func waitUntilExited(ctx context.Context, pid int) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for signalProcess(pid, syscall.Signal(0)) == nil {
		if err := platform.Sleep(ctx, shortPollInterval); err != nil {
			return fmt.Errorf("wait for the exit of process %d: %w", pid, err)
		}
	}
	return nil
}

func (p *process) stop() {
	_ = p.Signal(syscall.SIGTERM) // It fails only if p has exited.
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		_ = p.Kill()
		<-p.exited
	}
}

func (p *process) readLogTail() []byte {
	output, _ := os.ReadFile(p.logPath) // The log only adds to an error.
	return output[max(len(output)-logTailBytes, 0):]
}

// waitUntilReady polls check until it returns nil, and fails if p exits.
func (p *process) waitUntilReady(ctx context.Context, check func() error) error {
	for deadline := time.After(waitTimeout); ; {
		var err error
		select {
		case <-p.exited:
			return fmt.Errorf("process %d exited with the output %q", p.Pid, p.readLogTail())
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollInterval):
			if err = check(); err == nil {
				return nil
			}
		}
		select {
		case <-deadline:
			return fmt.Errorf("process %d is not ready after %v: %w", p.Pid, waitTimeout, err)
		default:
		}
	}
}

// waitUntilIdle returns after a second in which the processes pids used almost no CPU time.
func waitUntilIdle(ctx context.Context, pids []int) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for previous := -1.0; ; {
		total := 0.0
		for _, pid := range pids {
			seconds, err := load.ReadProcessCPUSeconds(pid)
			if err != nil {
				return err
			}
			total += seconds
		}
		if total-previous <= maxIdleCPUFraction*float64(len(pids)) {
			return nil
		}
		previous = total
		if err := platform.Sleep(ctx, time.Second); err != nil {
			return fmt.Errorf("wait until the processes %v are idle: %w", pids, err)
		}
	}
}

// fetchBody returns the body of a 200 answer to a GET of url.
func fetchBody(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	return readAnswer(request)
}

// postBody returns the body of a 200 answer to a POST of content to url.
func postBody(ctx context.Context, url, contentType string, content []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", contentType)
	return readAnswer(request)
}

func readAnswer(request *http.Request) ([]byte, error) {
	// Compression would only add CPU time on loopback.
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s returned %s: %.200s", request.URL, response.Status, body)
	}
	return body, err
}

// sumMetric returns the sum of the series of the Prometheus metric name at baseURL.
func sumMetric(ctx context.Context, baseURL, name string) (float64, error) {
	body, err := fetchBody(ctx, baseURL+"/metrics")
	if err != nil {
		return 0, err
	}
	total, found := 0.0, false
	for line := range strings.SplitSeq(string(body), "\n") {
		if strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{") {
			value, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
			if err != nil {
				return 0, fmt.Errorf("parse metric %s: %w", name, err)
			}
			total, found = total+value, true
		}
	}
	if !found {
		return 0, fmt.Errorf("%s has no metric %s", baseURL, name)
	}
	return total, nil
}
