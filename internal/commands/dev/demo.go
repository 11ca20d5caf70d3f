package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	demoTimeout           = 2 * time.Minute
	demoPollInterval      = 200 * time.Millisecond
	demoRiderCount        = 1000
	demoServiceBatchCount = 40
	demoPhoneBatchCount   = 6
	demoPhoneBatchSize    = 10
	// demoRider is the rider whom the demonstration erases.
	demoRider workload.Rider = 3
)

// demo is one run of the demonstration. Its riders are new on each run.
type demo struct {
	cluster  *Cluster
	output   io.Writer
	api      *client.Client
	sender   *client.Sender
	workload *workload.Workload
	// phone is the disk buffer of the phone of demoRider.
	phone   *client.Buffer
	subject client.Subject
	erasure *client.Erasure
	// The records that were sent, those among them that name demoRider, and those in phone.
	sentCount, riderCount, bufferedCount uint64
	// linkedCount of the sent records name nobody, and are in a trace that names demoRider.
	linkedCount uint64
}

// RunDemo ingests sample traffic, erases one rider, replays the buffer of that
// rider's phone and prints each step. It fails if a count is not the expected one.
func (c *Cluster) RunDemo(ctx context.Context, output io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	d := &demo{cluster: c, output: output, workload: workload.New(workload.Config{RiderCount: demoRiderCount})}
	d.subject = client.Subject{Key: "user.id", Value: d.workload.RiderID(demoRider)}
	if d.api, err = client.New(client.Config{URL: c.Nodes[0].HTTPURL}); err != nil {
		return err
	}
	if d.sender, err = client.NewSender(client.SenderConfig{URLs: []string{c.Nodes[0].HTTPURL}, DirectRouting: true}); err != nil {
		return err
	}
	defer d.sender.Close()
	phoneDirectory := filepath.Join(c.directory, "demo-phone")
	if d.phone, err = client.OpenBuffer(phoneDirectory, client.BufferConfig{}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.phone.Close(), os.RemoveAll(phoneDirectory)) }()

	for index, step := range []func(context.Context) error{d.ingest, d.bufferOnPhone, d.erase, d.replay, d.checkResult} {
		fmt.Fprintf(output, "\n%d. ", index+1)
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func convertBatch(batch *workload.Batch) client.Batch {
	return client.Batch{Signal: client.Signal(batch.Signal.String()), Body: batch.Body}
}

func (d *demo) ingest(ctx context.Context) error {
	fmt.Fprintln(d.output, "Services send spans, logs and metrics.")
	generator := d.workload.NewGenerator(0)
	isDemoRider := func(rider workload.Rider) bool { return rider == demoRider }
	tally := workload.NewTally(isDemoRider)
	var batch workload.Batch
	for batchCount := 0; batchCount < demoServiceBatchCount || d.riderCount == 0; batchCount++ {
		generator.Next(&batch, time.Now())
		if _, err := d.sender.Send(ctx, convertBatch(&batch)); err != nil {
			return err
		}
		tally.AddBatch(&batch)
		for _, rider := range batch.Riders {
			d.sentCount++
			if rider == demoRider {
				d.riderCount++
			}
		}
	}
	for _, signal := range record.Signals {
		d.linkedCount += uint64(tally.CountErased(signal, isDemoRider) - tally.CountNamed(signal, demoRider))
	}
	fmt.Fprintf(d.output, "   %d records are acknowledged, each on two disks.\n", d.sentCount)
	if err := d.waitForCounts(ctx, d.sentCount, d.riderCount); err != nil {
		return err
	}
	matchCount, err := d.auditDisks()
	fmt.Fprintf(d.output, "   A query finds %d of them for rider %s, and an audit of the disks %d matches.\n", d.riderCount, d.subject.Value, matchCount)
	return err
}

func (d *demo) bufferOnPhone(context.Context) error {
	fmt.Fprintln(d.output, "The rider's phone is offline and buffers six hours of telemetry on its disk.")
	phoneConfig := d.workload.Config()
	phoneConfig.Phones, phoneConfig.BatchSize = true, demoPhoneBatchSize
	generator := workload.New(phoneConfig).NewGenerator(1)
	var batch workload.Batch
	for ageHours := demoPhoneBatchCount; ageHours > 0; ageHours-- {
		generator.NextFromPhone(&batch, demoRider, time.Now().Add(-time.Duration(ageHours)*time.Hour))
		if _, err := d.phone.Append(convertBatch(&batch)); err != nil {
			return err
		}
		d.bufferedCount += uint64(len(batch.Riders))
	}
	fmt.Fprintf(d.output, "   %d records wait in %d batches.\n", d.bufferedCount, d.phone.Len())
	return nil
}

func (d *demo) erase(ctx context.Context) (err error) {
	fmt.Fprintf(d.output, "The rider asks to be erased: tombline erase user.id=%s\n", d.subject.Value)
	startedAt := time.Now()
	if d.erasure, err = d.api.FileErasure(ctx, client.ErasureRequest{Subjects: []client.Subject{d.subject}, Reference: "DEMO"}); err != nil {
		return err
	}
	fmt.Fprintf(d.output, "   Erasure %s is %s: %s.\n", d.erasure.ID, d.erasure.State, d.erasure.Reason)
	if d.erasure, err = d.api.WaitForErasure(ctx, d.erasure.ID); err != nil {
		return err
	}
	fmt.Fprintf(d.output, "   It is %s after %.1f s: every holder of a copy has passed entry %d.\n", d.erasure.State, time.Since(startedAt).Seconds(), d.erasure.Sequence)
	return nil
}

func (d *demo) replay(ctx context.Context) error {
	fmt.Fprintln(d.output, "The phone comes back and replays its buffer.")
	if _, err := d.phone.Drain(ctx, d.sender.Deliver); err != nil {
		return err
	}
	droppedCount, err := d.api.GetDroppedRecordCount(ctx, d.erasure.ID)
	if err != nil {
		return err
	}
	fmt.Fprintf(d.output, "   %d of its %d records are dropped and counted.\n", droppedCount, d.bufferedCount)
	if droppedCount != d.bufferedCount {
		return fmt.Errorf("the erasure dropped %d records, expected %d", droppedCount, d.bufferedCount)
	}
	return nil
}

func (d *demo) checkResult(ctx context.Context) error {
	fmt.Fprintln(d.output, "What is left:")
	remainingCount := d.sentCount - d.riderCount - d.linkedCount
	if err := d.waitForCounts(ctx, remainingCount, 0); err != nil {
		return err
	}
	matchCount, err := d.auditDisks()
	if err != nil {
		return err
	}
	fmt.Fprintf(d.output, "   A query finds 0 records for the rider, and an audit of the disks %d matches.\n", matchCount)
	fmt.Fprintf(d.output, "   %d records that name nobody are gone with the rider's traces.\n", d.linkedCount)
	fmt.Fprintf(d.output, "   The other %d records are intact.\n", remainingCount)
	if matchCount != 0 {
		return fmt.Errorf("the audit found %d matches, expected 0", matchCount)
	}
	return nil
}

// waitForCounts waits until queries find expectedTotal records of this run and expectedForRider of demoRider.
func (d *demo) waitForCounts(ctx context.Context, expectedTotal, expectedForRider uint64) error {
	for {
		total, totalError := d.countRecords(ctx, workload.RunKey, d.workload.RunID())
		forRider, riderError := d.countRecords(ctx, d.subject.Key, d.subject.Value)
		if totalError == nil && riderError == nil && total == expectedTotal && forRider == expectedForRider {
			return nil
		}
		if err := platform.Sleep(ctx, demoPollInterval); err != nil {
			return fmt.Errorf("queries find %d records and %d of the rider, expected %d and %d: %w",
				total, forRider, expectedTotal, expectedForRider, errors.Join(err, totalError, riderError))
		}
	}
}

func (d *demo) countRecords(ctx context.Context, key, value string) (total uint64, err error) {
	for _, signal := range record.Signals {
		var request client.CountRequest
		request.Signal, request.Filters = signal.String(), []client.Filter{{Key: key, Op: "eq", Value: value}}
		response, err := d.api.Count(ctx, request)
		if err != nil {
			return 0, err
		}
		total += response.Count
	}
	return total, nil
}

// auditDisks returns the matches that "tombline inspect" finds on all nodes.
func (d *demo) auditDisks() (matchCount int, err error) {
	secret, err := security.LoadSecret(filepath.Join(d.cluster.directory, SecretFileName))
	if err != nil {
		return 0, err
	}
	for _, node := range d.cluster.Nodes {
		report, err := inspect.Run(inspect.Options{
			FS: vfs.Default, DataDirectory: node.DataDirectory, Secret: &secret, Subjects: []inspect.Subject{inspect.Subject(d.subject)},
		})
		if err != nil {
			return 0, err
		}
		matchCount += report.MatchCount
	}
	return matchCount, nil
}
