package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
)

// activePhoneCount phones of a process work at the same time.
const activePhoneCount = 32

// phonePlan tells a process which stage to run. It is the same after a crash, so
// that a batch which is generated again has the same bytes.
type phonePlan struct {
	Config       PhonesConfig
	ProcessIndex int
	Stage        stage
	StageTime    time.Time
}

// phoneProcess runs the phones whose rider modulo ProcessCount is ProcessIndex.
type phoneProcess struct {
	phonePlan
	workload   *workload.Workload
	connection *connection
	journal    *os.File
	// crashLock is held for reading from a request until its answer is in the
	// journal. A crash waits for it, so the journal holds every arrival. A crash
	// does interrupt the buffers of the other phones at any point.
	crashLock sync.RWMutex
}

// RunPhoneProcess is the main function of PhonesConfig.Command. input is its standard input.
func RunPhoneProcess(ctx context.Context, input io.Reader) (err error) {
	p := &phoneProcess{}
	if err := json.NewDecoder(input).Decode(&p.phonePlan); err != nil {
		return fmt.Errorf("decode the plan: %w", err)
	}
	p.workload = workload.New(p.Config.Workload)
	if p.connection, err = connect(p.Config.Target); err != nil {
		return err
	}
	defer p.connection.close()
	journalPath := getJournalPath(p.Config.Directory, p.ProcessIndex)
	entries, err := readJournal(journalPath)
	if err != nil {
		return err
	}
	if p.journal, err = os.OpenFile(journalPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return err
	}
	defer p.journal.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(activePhoneCount)
	for rider := workload.Rider(p.ProcessIndex); int(rider) < p.Config.PhoneCount; rider += workload.Rider(p.Config.ProcessCount) {
		if !slices.Contains(entries[rider], journalEntry{Kind: entryFinished, Stage: p.Stage, Rider: rider}) {
			group.Go(func() error { return p.runPhone(ctx, rider, entries[rider]) })
		}
	}
	return group.Wait()
}

// runPhone continues the stage for one phone after its earlier entries.
func (p *phoneProcess) runPhone(ctx context.Context, rider workload.Rider, entries []journalEntry) error {
	buffer, err := client.OpenBuffer(filepath.Join(p.Config.Directory, fmt.Sprint("phone-", rider)), client.BufferConfig{})
	if err != nil {
		return err
	}
	defer buffer.Close()
	firstIndex := int(p.Stage/stagesPerRound) * (p.Config.OnlineBatchCount + p.Config.OfflineBatchCount)
	switch p.Stage % stagesPerRound {
	case stageOnline:
		if err = p.fillBuffer(buffer, rider, entries, firstIndex, p.Config.OnlineBatchCount, 0); err == nil {
			err = p.drainBuffer(ctx, buffer, rider)
		}
	case stageOffline:
		err = p.fillBuffer(buffer, rider, entries, firstIndex+p.Config.OnlineBatchCount, p.Config.OfflineBatchCount, workload.MaxReplayAge)
	case stageReplay:
		err = p.drainBuffer(ctx, buffer, rider)
	case stageLateRetry:
		err = p.retryOldBatches(ctx, rider, entries)
	}
	if err != nil {
		return err
	}
	return p.recordStep(journalEntry{Kind: entryFinished, Rider: rider})
}

// fillBuffer buffers batchCount batches whose event times are spread over the last period.
func (p *phoneProcess) fillBuffer(buffer *client.Buffer, rider workload.Rider, entries []journalEntry, firstIndex, batchCount int, period time.Duration) error {
	for offset := range batchCount {
		batchIndex := firstIndex + offset
		if slices.ContainsFunc(entries, func(entry journalEntry) bool { return entry.Kind == entryBuffered && entry.BatchIndex == batchIndex }) {
			continue
		}
		eventTime := p.StageTime.Add(-period / time.Duration(batchCount) * time.Duration(batchCount-offset))
		batch := p.generateBatch(rider, batchIndex, eventTime)
		if _, err := buffer.Append(batch); err != nil {
			return err
		}
		if err := p.crashAtRandom(); err != nil {
			return err
		}
		if err := p.recordStep(journalEntry{Kind: entryBuffered, Rider: rider, BatchIndex: batchIndex, Signal: batch.Signal, EventTime: eventTime}); err != nil {
			return err
		}
	}
	return nil
}

func (p *phoneProcess) drainBuffer(ctx context.Context, buffer *client.Buffer, rider workload.Rider) error {
	result, err := buffer.Drain(ctx, func(ctx context.Context, batch client.Batch) error {
		batchIndex, err := strconv.Atoi(batch.ID[strings.LastIndexByte(batch.ID, '-')+1:])
		if err != nil {
			return err
		}
		if err := p.sendBatch(ctx, rider, batchIndex, batch); err != nil {
			return err
		}
		if p.drawRetry(rider, batchIndex) < p.Config.RetryFraction/2 {
			if err := p.sendBatch(ctx, rider, batchIndex, batch); err != nil {
				return err
			}
		}
		return p.crashAtRandom() // The batch is acknowledged and still in the buffer.
	})
	if result.RejectedCount+result.CorruptCount > 0 {
		err = errors.Join(err, fmt.Errorf("phone %d had %d rejected and %d corrupt batches", rider, result.RejectedCount, result.CorruptCount))
	}
	return err
}

// retryOldBatches sends the selected batches of this round again, from the journal alone.
func (p *phoneProcess) retryOldBatches(ctx context.Context, rider workload.Rider, entries []journalEntry) error {
	for _, entry := range entries {
		if entry.Kind != entryBuffered || entry.Stage/stagesPerRound != p.Stage/stagesPerRound || 1-p.drawRetry(rider, entry.BatchIndex) > p.Config.RetryFraction/2 {
			continue
		}
		if err := p.sendBatch(ctx, rider, entry.BatchIndex, p.generateBatch(rider, entry.BatchIndex, entry.EventTime)); err != nil {
			return err
		}
	}
	return nil
}

func getStreamIndex(rider workload.Rider, batchIndex int) uint64 {
	return uint64(rider)<<32 | uint64(batchIndex)
}

// drawRetry returns a number in [0, 1) that is fixed for a batch. The lowest are
// retried at once and the highest late.
func (p *phoneProcess) drawRetry(rider workload.Rider, batchIndex int) float64 {
	return rand.New(rand.NewPCG(p.Config.Workload.Seed, getStreamIndex(rider, batchIndex))).Float64()
}

func (p *phoneProcess) generateBatch(rider workload.Rider, batchIndex int, eventTime time.Time) client.Batch {
	var batch workload.Batch
	p.workload.NewGenerator(getStreamIndex(rider, batchIndex)).NextFromPhone(&batch, rider, eventTime)
	return newClientBatch(fmt.Sprintf("%s-%d-%d", p.workload.RunID(), rider, batchIndex), &batch)
}

func (p *phoneProcess) sendBatch(ctx context.Context, rider workload.Rider, batchIndex int, batch client.Batch) error {
	p.crashLock.RLock()
	defer p.crashLock.RUnlock()
	ack, err := p.connection.send(ctx, batch)
	if err != nil {
		return fmt.Errorf("send batch %s: %w", batch.ID, err)
	}
	return p.writeEntry(journalEntry{Kind: entryAcknowledged, Rider: rider, BatchIndex: batchIndex, Ack: ack})
}

func (p *phoneProcess) recordStep(entry journalEntry) error {
	p.crashLock.RLock()
	defer p.crashLock.RUnlock()
	return p.writeEntry(entry)
}

// writeEntry requires crashLock, so that no line is torn.
func (p *phoneProcess) writeEntry(entry journalEntry) error {
	entry.Stage = p.Stage
	return json.NewEncoder(p.journal).Encode(entry)
}

// crashAtRandom sends SIGKILL to this process with CrashProbability.
func (p *phoneProcess) crashAtRandom() error {
	if rand.Float64() >= p.Config.CrashProbability {
		return nil
	}
	p.crashLock.Lock()
	defer p.crashLock.Unlock()
	process, err := os.FindProcess(os.Getpid())
	if err != nil {
		return err
	}
	return process.Kill()
}
