package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/workload"
)

// PhonesConfig configures RunPhones.
type PhonesConfig struct {
	Target Target
	// Workload sets the seed, profile, mix and batch size. Phone N belongs to rider N.
	Workload workload.Config
	// Directory receives a subdirectory for this run, with the buffers and journals.
	Directory string
	// Command starts a process that calls RunPhoneProcess.
	Command      []string
	ProcessCount int
	PhoneCount   int
	RoundCount   int
	// OnlineBatchCount and OfflineBatchCount are per phone and round.
	OnlineBatchCount  int
	OfflineBatchCount int
	// EraseFraction of the riders are erased in each round, while their phones are offline.
	EraseFraction float64
	// RetryFraction of the batches are sent again: half at once, half LateRetryDelay after the replay.
	RetryFraction  float64
	LateRetryDelay time.Duration
	// CrashProbability is the chance that a process kills itself after buffering or sending a batch.
	CrashProbability float64
	// TombstoneCount erasures of people who send nothing are completed before the run.
	TombstoneCount int
	// Progress receives a line for each step, unless it is nil.
	Progress io.Writer `json:"-"`
}

// maxCrashProbability leaves a process enough steps between crashes to finish.
const maxCrashProbability = 0.25

func (c *PhonesConfig) validate() error {
	switch {
	case c.ProcessCount < 1 || c.PhoneCount < c.ProcessCount || c.RoundCount < 1:
		return fmt.Errorf("%d processes, %d phones and %d rounds: expected at least one process, one phone for each, and one round", c.ProcessCount, c.PhoneCount, c.RoundCount)
	case min(c.OnlineBatchCount, c.OfflineBatchCount) < 0:
		return errors.New("a batch count is negative")
	case min(c.EraseFraction, c.RetryFraction) < 0 || max(c.EraseFraction, c.RetryFraction) > 1:
		return fmt.Errorf("erase fraction %v and retry fraction %v must be from 0 to 1", c.EraseFraction, c.RetryFraction)
	case c.CrashProbability < 0 || c.CrashProbability > maxCrashProbability:
		return fmt.Errorf("crash probability %v must be from 0 to %v", c.CrashProbability, maxCrashProbability)
	}
	return nil
}

// stage numbers the steps of a run: round × stagesPerRound + one of the kinds below.
type stage int

// The kinds of stage. Erasures are filed and completed between stageOffline and
// stageReplay, while nothing is in flight. So for each arrival it is known
// whether it must be dropped.
const (
	stageOnline stage = iota
	stageOffline
	stageReplay
	stageLateRetry
	stagesPerRound
)

func (s stage) String() string {
	return fmt.Sprintf("round %d, %s", s/stagesPerRound+1, [...]string{"online", "offline", "replay", "late retries"}[s%stagesPerRound])
}

// phoneErasure is a completed erasure and the first stage after it.
type phoneErasure struct {
	id         string
	firstStage stage
}

// phonesRun is the state of one call of RunPhones.
type phonesRun struct {
	config     PhonesConfig
	workload   *workload.Workload
	connection *connection
	erasures   map[workload.Rider]phoneErasure
	crashCount atomic.Int64
}

// RunPhones runs sender processes through rounds of going offline, being erased,
// crashing and replaying, then checks the cluster against their journals. It
// deletes its files unless the run fails or finds a violation.
func RunPhones(ctx context.Context, config PhonesConfig) (*PhonesReport, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	connection, err := connect(config.Target)
	if err != nil {
		return nil, err
	}
	defer connection.close()
	config.Workload.Phones, config.Workload.RiderCount = true, config.PhoneCount
	r := &phonesRun{config: config, workload: workload.New(config.Workload), connection: connection, erasures: map[workload.Rider]phoneErasure{}}
	r.config.Workload = r.workload.Config()
	if r.config.Directory, err = os.MkdirTemp(config.Directory, "phones-"); err != nil {
		return nil, err
	}
	printProgress(config.Progress, "sending with %s=%s; buffers and journals are in %s", workload.RunKey, r.workload.RunID(), r.config.Directory)
	if err := preloadTombstones(ctx, connection, r.workload, nil, config.TombstoneCount, config.Progress); err != nil {
		return nil, err
	}
	for current := range stage(config.RoundCount) * stagesPerRound {
		if err := r.runStage(ctx, current); err != nil {
			return nil, fmt.Errorf("%v: %w", current, err)
		}
	}
	printProgress(config.Progress, "verifying")
	report, err := r.verify(ctx)
	if err != nil || report.ViolationCount > 0 {
		return report, err
	}
	return report, os.RemoveAll(r.config.Directory)
}

func (r *phonesRun) runStage(ctx context.Context, current stage) (err error) {
	switch current % stagesPerRound {
	case stageReplay:
		err = r.eraseRiders(ctx, current)
	case stageLateRetry:
		err = platform.Sleep(ctx, r.config.LateRetryDelay)
	}
	if err != nil {
		return err
	}
	printProgress(r.config.Progress, "%v", current)
	group, ctx := errgroup.WithContext(ctx)
	for processIndex := range r.config.ProcessCount {
		group.Go(func() error {
			return r.superviseProcess(ctx, phonePlan{Config: r.config, ProcessIndex: processIndex, Stage: current, StageTime: time.Now()})
		})
	}
	return group.Wait()
}

// superviseProcess runs a process with plan, and again each time SIGKILL ends it.
func (r *phonesRun) superviseProcess(ctx context.Context, plan phonePlan) error {
	input, err := json.Marshal(plan)
	if err != nil {
		return err
	}
	for {
		command := exec.CommandContext(ctx, r.config.Command[0], r.config.Command[1:]...)
		command.Stdin = bytes.NewReader(input)
		output, err := command.CombinedOutput()
		if err == nil {
			return nil
		}
		exit, hasExited := errors.AsType[*exec.ExitError](err)
		if !hasExited || exit.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
			return fmt.Errorf("phone process %d: %w: %s", plan.ProcessIndex, err, bytes.TrimSpace(output))
		}
		r.crashCount.Add(1)
	}
}

// eraseRiders erases the next EraseFraction of the riders, a quarter of them by
// device.id, and waits for completion.
func (r *phonesRun) eraseRiders(ctx context.Context, firstStage stage) error {
	remainingCount := min(int(r.config.EraseFraction*float64(r.config.PhoneCount)), r.config.PhoneCount-len(r.erasures))
	printProgress(r.config.Progress, "erasing %d riders", remainingCount)
	for remainingCount > 0 {
		first, requests := workload.Rider(len(r.erasures)), make([]client.ErasureRequest, min(remainingCount, client.MaxErasureBatchSize))
		for index := range requests {
			rider := first + workload.Rider(index)
			requests[index] = newErasureRequest(r.workload, workload.RiderKey, r.workload.RiderID(rider))
			if rider%4 == 3 {
				requests[index] = newErasureRequest(r.workload, "device.id", r.workload.DeviceID(rider))
			}
		}
		erasures, err := r.connection.fileErasures(ctx, fmt.Sprintf("%s-phones-%d", r.workload.RunID(), first), requests)
		if err != nil {
			return err
		}
		for index, erasure := range erasures {
			if err := r.connection.waitUntilErased(ctx, erasure.ID); err != nil {
				return err
			}
			r.erasures[first+workload.Rider(index)] = phoneErasure{erasure.ID, firstStage}
		}
		remainingCount -= len(requests)
	}
	return nil
}
