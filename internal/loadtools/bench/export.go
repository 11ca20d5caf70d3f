package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

// measureExports erases riders of the data set in its last export, after which o is out of date.
func (r *runner) measureExports(ctx context.Context, c *cluster, o *oracle) error {
	name := "Export of " + formatNumber(float64(o.exportRowCount)) + " spans as Parquet, downloaded"
	selection := client.Selection{Signal: record.Traces.String(), End: o.exportEnd}
	for range r.config.RepeatCount {
		rowCount, duration, err := r.exportRecords(ctx, c, selection)
		if err != nil {
			return err
		}
		if rowCount != o.exportRowCount {
			return fmt.Errorf("the export has %d rows, expected %d", rowCount, o.exportRowCount)
		}
		r.addValue(metric{name: name, unit: "s", limit: 20}, duration.Seconds())
	}
	group, groupContext := errgroup.WithContext(ctx)
	erasing, stopErasing := context.WithCancel(groupContext)
	defer stopErasing()
	group.Go(func() error {
		for riderID := range o.signals[record.Traces].riders {
			_, err := c.client.FileErasure(groupContext, client.ErasureRequest{Subjects: []client.Subject{{Key: workload.RiderKey, Value: riderID}}})
			if err != nil || platform.Sleep(erasing, time.Second) != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		defer stopErasing()
		_, duration, err := r.exportRecords(groupContext, c, selection)
		if err == nil {
			r.addValue(metric{name: name + " during an erasure a second", unit: "s", limit: 20}, duration.Seconds())
		}
		return err
	})
	return group.Wait()
}

// exportRecords returns the time from the request until every part is downloaded and
// has its checksum.
func (r *runner) exportRecords(ctx context.Context, c *cluster, selection client.Selection) (rowCount int64, duration time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	start, directory := time.Now(), filepath.Join(r.directory, "export")
	export, err := c.client.CreateExport(ctx, client.ExportRequest{Selection: selection})
	if err == nil {
		export, err = c.client.DownloadExport(ctx, export.ID, directory, client.DownloadOptions{})
	}
	if err != nil {
		return 0, 0, fmt.Errorf("export: %w", err)
	}
	duration = time.Since(start)
	_, err = c.client.DeleteExport(ctx, export.ID)
	return export.RowCount, duration, errors.Join(err, os.RemoveAll(directory))
}
