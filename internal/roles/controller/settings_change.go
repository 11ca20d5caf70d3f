package controller

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

const (
	// countTimeout bounds the wait for the storage replicas in a count of expiring records.
	countTimeout      = 5 * time.Second
	maxCountCallCount = 64
)

// applySettingsRequest returns values with the members that request sets.
func applySettingsRequest(values settings.Values, request client.SettingsRequest) (settings.Values, error) {
	for _, field := range []struct {
		name, text string
		value      *time.Duration
	}{{"retention", request.Retention, &values.Retention}, {"link_horizon", request.LinkHorizon, &values.LinkHorizon}} {
		if field.text == "" {
			continue
		}
		var err error
		if *field.value, err = time.ParseDuration(field.text); err != nil || *field.value <= 0 {
			return values, status.Errorf(status.InvalidArgument, "%s is %q, expected a positive duration in h, m or s, such as 720h", field.name, field.text)
		}
	}
	if request.StorageCopies != nil {
		if values.StorageCopies = *request.StorageCopies; values.StorageCopies < settings.MinStorageCopies || values.StorageCopies > settings.MaxStorageCopies {
			return values, status.Errorf(status.InvalidArgument, "storage_copies is %d, expected 2 or 3", values.StorageCopies)
		}
	} else if request.Retention == "" && request.LinkHorizon == "" {
		return values, status.Errorf(status.InvalidArgument, "the request has none of retention, link_horizon and storage_copies")
	}
	return values, nil
}

func (l *leadership) changeSettings(ctx context.Context, _ cluster.NodeID, request *SettingsRequest) (*client.SettingsChange, error) {
	if err := l.group.ReadIndex(ctx); err != nil {
		return nil, err
	}
	current := l.state.Load()
	next, err := applySettingsRequest(current.Settings.Values, request.SettingsRequest)
	if err = cmp.Or(err, l.checkSettingsFinal(current)); err != nil {
		return nil, err
	}
	if nodeCount := countUsableStorageNodes(current); next.StorageCopies > max(current.Settings.StorageCopies, nodeCount) {
		return nil, status.Errorf(status.Conflict, "storage_copies is %d, but the cluster has %d storage nodes", next.StorageCopies, nodeCount)
	}
	isHorizonRaised := next.LinkHorizon > current.Settings.LinkHorizon
	if err := settings.HorizonRaiseGate.Check(current.ClusterVersion); err != nil && isHorizonRaised {
		return nil, err
	}
	change := l.describeChange(ctx, current, next)
	if request.DryRun {
		return change, nil
	}
	if change.NeedsConfirmation && !request.Confirm {
		return nil, status.Errorf(status.Conflict, "nothing was changed. %s To accept that, repeat the request with confirm (--confirm)", change.Description)
	}
	change.Applied = true
	return change, l.update(ctx, func(d *mapBuilder) error {
		if d.base.clusterMap.GetSettings() != current.Settings {
			return status.Errorf(status.Conflict, "the settings have changed during the request: repeat it")
		}
		if next == current.Settings.Values {
			return nil
		}
		if uptime := l.config.Clock.GetUptime(); next.Retention > current.Settings.Retention {
			d.Header.Settings.ExpiredThrough = max(uptime-current.Settings.GetRetention(uptime), 0)
		}
		if isHorizonRaised {
			d.Header.Settings.HorizonRaise = current.Settings.RaiseHorizon(next.LinkHorizon, l.config.Clock.GetUptime(), l.env.Now())
		}
		d.Header.Settings.Values = next
		d.auditSettings(request.Caller)
		if next.Retention < current.Settings.Retention {
			d.AuditEvent.Details["max_expiring_record_count"] = strconv.FormatInt(change.MaxExpiringRecordCount, 10)
		}
		return nil
	})
}

// ReadUnlinkedThrough returns the arrival, in Unix nanoseconds, through which a record may lack a link
// that expired before a raise of the link horizon, or 0.
func ReadUnlinkedThrough(reader control.Reader) (int64, error) {
	current, err := readValue[header](reader, headerKey)
	raise := current.Settings.HorizonRaise
	if raise.UnlinkedThrough == 0 || current.UptimeOrigin.IsZero() {
		return raise.UnlinkedThroughTime, err
	}
	// An outage of the controllers postpones it.
	return max(raise.UnlinkedThroughTime, current.UptimeOrigin.Add(raise.UnlinkedThrough).UnixNano()), err
}

// describeChange returns the effects of replacing the settings of current with next.
func (l *leadership) describeChange(ctx context.Context, current *state, next settings.Values) *client.SettingsChange {
	previous := current.Settings.Values
	change := &client.SettingsChange{Previous: describeSettings(previous), Settings: describeSettings(next)}
	var effects []string
	if next.Retention < previous.Retention {
		change.MaxExpiringRecordCount, change.UncountedPartitionCount = l.countRecordsThrough(ctx, current, l.config.Clock.GetUptime()-next.Retention)
		effects = append(effects, fmt.Sprintf("A retention of %s instead of %s permanently deletes the records that are older: up to %d now.",
			change.Settings.Retention, change.Previous.Retention, change.MaxExpiringRecordCount))
		if change.UncountedPartitionCount > 0 {
			effects = append(effects, fmt.Sprintf("That count lacks the records of %d partitions that are not regrouped, "+
				"because their leader or every storage replica does not respond, or an upgrade is not finalized.",
				change.UncountedPartitionCount))
		}
	}
	if next.LinkHorizon < previous.LinkHorizon {
		effects = append(effects, fmt.Sprintf("A link_horizon of %s instead of %s permanently deletes older links: "+
			"erasures miss the records of a trace that arrive further apart.", change.Settings.LinkHorizon, change.Previous.LinkHorizon))
	}
	if next.StorageCopies < previous.StorageCopies {
		effects = append(effects, fmt.Sprintf("With storage_copies of %d instead of %d, one copy of every record is deleted.", next.StorageCopies, previous.StorageCopies))
	}
	change.NeedsConfirmation, change.Description = len(effects) > 0, cmp.Or(strings.Join(effects, " "), "The change deletes nothing.")
	return change
}

// countRecordsThrough returns an upper bound of the stored records that arrived at or before the uptime arrival.
// It lacks records of uncountedCount partitions that are not regrouped. It reads the copies in the order in which
// records pass through them, so it misses none that moves meanwhile.
func (l *leadership) countRecordsThrough(ctx context.Context, current *state, arrival time.Duration) (recordCount int64, uncountedCount int) {
	var (
		calls errgroup.Group
		mutex sync.Mutex
	)
	calls.SetLimit(maxCountCallCount)
	ctx, cancel := context.WithTimeout(transport.WithFailover(ctx), countTimeout)
	defer cancel()
	for _, partition := range current.clusterMap.Partitions {
		calls.Go(func() error {
			request := &CountRecordsRequest{Partition: partition.ID, Frontier: current.layout.GetFrontier(partition.ID), Arrival: arrival}
			spillCount, hasSpill := countOnReplicas(partition.Log, func(node cluster.NodeID) (*int64, error) {
				return partitionrpc.CountSpillMethod.Call(ctx, l.transport, transport.To(node), (*partitionrpc.CountSpillRequest)(request))
			})
			storedCount, hasStorage := countOnReplicas(partition.Storage, func(node cluster.NodeID) (*int64, error) {
				return CountRecordsMethod.Call(ctx, l.transport, transport.To(node), request)
			})
			mutex.Lock()
			defer mutex.Unlock()
			if recordCount += spillCount + storedCount; !hasSpill || !hasStorage {
				uncountedCount++
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	newest := l.state.Load().layout
	for _, window := range newest.Windows {
		if window.ID > newest.RowsExpiredThrough && window.OldestArrival <= arrival {
			recordCount += window.RowCount
		}
	}
	return recordCount, uncountedCount
}

// countOnReplicas returns the highest response of the active replicas, because one may lag.
func countOnReplicas(replicas []cluster.Replica, call func(cluster.NodeID) (*int64, error)) (maxCount int64, hasResponse bool) {
	for _, replica := range replicas {
		if replica.State != cluster.ReplicaActive {
			continue
		}
		if count, err := call(replica.Node); err == nil {
			maxCount, hasResponse = max(maxCount, *count), true
		}
	}
	return maxCount, hasResponse
}
