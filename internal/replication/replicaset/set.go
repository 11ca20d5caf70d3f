// Package replicaset runs the replicas of one kind that the cluster map assigns
// to this node. A directory is created only for a registered epoch and is
// reported as destroyed only after its files are durably gone (I6).
package replicaset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/platform"
)

// retryInterval is the delay before a failed open or removal is tried again.
const retryInterval = 5 * time.Second

// errUnregisteredFiles keeps a node from starting. No consumer covers those files, so only a node that is down blocks their erasure.
var errUnregisteredFiles = errors.New("cannot delete a replica that the cluster map does not list")

// Instance is a running replica.
type Instance interface {
	// IsOutdated reports whether the replica must be reopened to follow partition.
	IsOutdated(partition *cluster.Partition) bool
	Consumer
	Close() error
}

// Config describes one kind of replica.
type Config[T Instance] struct {
	// Directory holds one directory for each replica.
	Directory string
	// List returns the replicas of this kind in partition.
	List func(partition *cluster.Partition) []cluster.Replica
	Open func(partition *cluster.Partition, replica cluster.Replica, directory string) (T, error)
	// ReleaseFailed, if set, closes what the failed calls of Open have kept for the epochs that are released.
	ReleaseFailed func(isReleased func(cluster.Epoch) bool) error
	// Destroy, if set, deletes what a replica keeps outside its directory.
	Destroy func(epoch cluster.Epoch) error
	// MustPostponeRemoval, if set, reports whether a stopped replica of partition must keep its files.
	MustPostponeRemoval func(partition *cluster.Partition) bool
	// PrepareRemoval, if set, reports whether the stopped replica in directory may be deleted now. It
	// must not wait for another node. It is asked again when RemovalPrepared delivers.
	PrepareRemoval  func(partition cluster.PartitionID, replica cluster.Replica, directory string) bool
	RemovalPrepared <-chan struct{}
	// ReportSoon asks for an early heartbeat.
	ReportSoon func()
}

type key struct {
	partition cluster.PartitionID
	epoch     cluster.Epoch
}

const directoryNameFormat = "%d-%d"

func parseDirectoryName(name string) (replicaKey key, isReplica bool) {
	_, err := fmt.Sscanf(name, directoryNameFormat, &replicaKey.partition, &replicaKey.epoch)
	return replicaKey, err == nil
}

// ListEpochs returns the epochs of the replicas in directory, which need not exist.
// A Set deletes those that its map lacks, so the controller checks them when the node joins.
func ListEpochs(filesystem vfs.FS, directory string) (epochs []cluster.Epoch, err error) {
	names, err := filesystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list %s: %w", directory, err)
	}
	for _, name := range names {
		if replicaKey, isReplica := parseDirectoryName(name); isReplica {
			epochs = append(epochs, replicaKey.epoch)
		}
	}
	return epochs, nil
}

// Set is the running replicas of one kind.
type Set[T Instance] struct {
	env    platform.Env
	view   cluster.View
	config Config[T]
	cancel context.CancelFunc
	done   chan struct{}

	// Only reconcile and Close write the fields below.
	mutex     sync.RWMutex
	instances map[key]T
	// inactive describes the assigned replicas that are destroyed, await their removal or failed to open.
	inactive []cluster.ReplicaReport
	// writeErrors has a tracker for each replica whose open or removal is retried.
	writeErrors map[cluster.Epoch]*diskspace.ErrorTracker
}

// New returns a Set without replicas. A replica can use its Set as soon as it is open, so store the result before Start.
func New[T Instance](env platform.Env, view cluster.View, config Config[T]) *Set[T] {
	return &Set[T]{env: env, view: view, config: config, done: make(chan struct{}), instances: map[key]T{}}
}

// Start opens the replicas of the current map and then follows the view. After an error, s is closed.
func (s *Set[T]) Start() error {
	env, view, config := s.env, s.view, s.config
	if err := platform.CreateDirectory(env.FS, config.Directory); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	changed := view.MapChanged()
	err := s.reconcile()
	if errors.Is(err, errUnregisteredFiles) {
		close(s.done)
		return errors.Join(err, s.Close())
	}
	go func() {
		defer close(s.done)
		for {
			var retry <-chan time.Time
			if err != nil {
				env.Logger.Error("replicas do not match the cluster map", "error", err)
				retry = time.After(retryInterval)
			}
			select {
			case <-ctx.Done():
				return
			case <-changed:
			case <-retry:
			case <-config.RemovalPrepared:
			}
			changed = view.MapChanged()
			err = s.reconcile()
		}
	}()
	return nil
}

// Close stops every replica.
func (s *Set[T]) Close() error {
	s.cancel()
	<-s.done
	var errs []error
	for replicaKey := range maps.Clone(s.instances) {
		errs = append(errs, s.stop(replicaKey))
	}
	return errors.Join(append(errs, s.releaseFailed(nil))...)
}

// releaseFailed calls Config.ReleaseFailed for the replicas that are not in assigned.
func (s *Set[T]) releaseFailed(assigned map[key]cluster.Replica) error {
	if s.config.ReleaseFailed == nil {
		return nil
	}
	return s.config.ReleaseFailed(func(epoch cluster.Epoch) bool {
		return !slices.ContainsFunc(slices.Collect(maps.Keys(assigned)), func(replicaKey key) bool { return replicaKey.epoch == epoch })
	})
}

// Find returns the running replica of partition.
func (s *Set[T]) Find(partition cluster.PartitionID) (instance T, found bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for replicaKey, candidate := range s.instances {
		if replicaKey.partition == partition {
			return candidate, true
		}
	}
	return instance, false
}

// List returns the running replicas.
func (s *Set[T]) List() []T {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Values(s.instances))
}

// Acknowledge implements Consumer for the running replicas.
func (s *Set[T]) Acknowledge() (acknowledgements []cluster.Acknowledgement) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, instance := range s.instances {
		acknowledgements = append(acknowledgements, instance.Acknowledge()...)
	}
	return acknowledgements
}

// AddToReport adds every assigned replica to report.
func (s *Set[T]) AddToReport(report *cluster.Report) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	report.Replicas = append(report.Replicas, s.inactive...)
	for epoch, tracker := range s.writeErrors {
		report.AddWriteError(epoch, tracker)
	}
	for _, instance := range s.instances {
		instance.AddToReport(report)
	}
}

func (s *Set[T]) stop(replicaKey key) error {
	s.mutex.Lock()
	instance := s.instances[replicaKey]
	delete(s.instances, replicaKey)
	s.mutex.Unlock()
	return instance.Close()
}

func (s *Set[T]) getDirectory(replicaKey key) string {
	return s.env.FS.PathJoin(s.config.Directory, fmt.Sprintf(directoryNameFormat, replicaKey.partition, replicaKey.epoch))
}

func (s *Set[T]) hasDirectory(replicaKey key) bool {
	_, err := s.env.FS.Stat(s.getDirectory(replicaKey))
	return !errors.Is(err, fs.ErrNotExist)
}

// describeStopped returns what the replica has last reported about the extent of its records.
func (s *Set[T]) describeStopped(replicaKey key) cluster.ReplicaReport {
	var report cluster.Report
	var last cluster.ReplicaReport
	s.AddToReport(&report)
	if index := slices.IndexFunc(report.Replicas, func(replica cluster.ReplicaReport) bool { return replica.Epoch == replicaKey.epoch }); index >= 0 {
		last = report.Replicas[index]
	}
	return cluster.ReplicaReport{
		Partition: replicaKey.partition, Epoch: replicaKey.epoch, Failure: last.Failure,
		Through: last.Through, SeedStart: last.SeedStart, LastTerm: last.LastTerm, LastIndex: last.LastIndex, RecoveryCount: last.RecoveryCount,
	}
}

// reconcile stops, destroys and opens replicas, in that order, to match the map.
func (s *Set[T]) reconcile() error {
	clusterMap := s.view.Map()
	assigned, retained := map[key]cluster.Replica{}, map[key]cluster.Replica{}
	destroying := map[key]cluster.Replica{}
	var inactive []cluster.ReplicaReport
	for index := range clusterMap.Partitions {
		partition := &clusterMap.Partitions[index]
		for _, replica := range s.config.List(partition) {
			switch replicaKey := (key{partition.ID, replica.Epoch}); {
			case replica.Node != s.view.LocalID():
			case replica.State != cluster.ReplicaDestroying:
				assigned[replicaKey], retained[replicaKey] = replica, replica
			case s.config.MustPostponeRemoval == nil || !s.config.MustPostponeRemoval(partition) || !s.hasDirectory(replicaKey):
				destroying[replicaKey] = replica
			default:
				retained[replicaKey], inactive = replica, append(inactive, s.describeStopped(replicaKey))
			}
		}
	}

	errs := []error{s.releaseFailed(assigned)}
	for replicaKey, instance := range maps.Clone(s.instances) {
		if _, found := assigned[replicaKey]; !found || instance.IsOutdated(clusterMap.FindPartition(replicaKey.partition)) {
			errs = append(errs, s.stop(replicaKey))
		}
	}

	writeErrors := map[cluster.Epoch]*diskspace.ErrorTracker{}
	recordWriteError := func(replicaKey key, err error) {
		tracker := cmp.Or(s.writeErrors[replicaKey.epoch], new(diskspace.ErrorTracker))
		tracker.RecordResult("reconcile", err)
		writeErrors[replicaKey.epoch] = tracker
	}
	for replicaKey, replica := range destroying {
		if s.config.PrepareRemoval != nil && !s.config.PrepareRemoval(replicaKey.partition, replica, s.getDirectory(replicaKey)) {
			retained[replicaKey], inactive = replica, append(inactive, cluster.ReplicaReport{Partition: replicaKey.partition, Epoch: replicaKey.epoch})
			continue
		}
		err := s.emptyDirectory(replicaKey)
		if errs = append(errs, err); err != nil {
			recordWriteError(replicaKey, err)
		}
		inactive = append(inactive, cluster.ReplicaReport{Partition: replicaKey.partition, Epoch: replicaKey.epoch, Destroyed: err == nil})
	}
	errs = append(errs, s.destroyUnassigned(retained, destroying))

	for replicaKey, replica := range assigned {
		if _, running := s.instances[replicaKey]; running {
			continue
		}
		instance, err := s.config.Open(clusterMap.FindPartition(replicaKey.partition), replica, s.getDirectory(replicaKey))
		if err != nil {
			errs = append(errs, fmt.Errorf("open %s: %w", s.getDirectory(replicaKey), err))
			// A full disk passes and the files are intact. A failure would have the replica
			// destroyed, which can leave a log with two voters.
			if ClassifyError(err) == CauseDiskFull {
				recordWriteError(replicaKey, err)
			} else {
				inactive = append(inactive, cluster.ReplicaReport{Partition: replicaKey.partition, Epoch: replicaKey.epoch, Failure: err.Error()})
			}
			continue
		}
		s.mutex.Lock()
		s.instances[replicaKey] = instance
		s.mutex.Unlock()
	}

	s.mutex.Lock()
	s.inactive, s.writeErrors = inactive, writeErrors
	s.mutex.Unlock()
	s.config.ReportSoon()
	return errors.Join(errs...)
}

// emptyDirectory durably deletes the files of a replica, which needs no free space.
func (s *Set[T]) emptyDirectory(replicaKey key) error {
	if !s.hasDirectory(replicaKey) {
		return platform.SyncDirectory(s.env.FS, s.config.Directory) // An earlier process may have removed it.
	}
	return platform.EmptyDirectory(s.env.FS, s.getDirectory(replicaKey))
}

// destroyUnassigned removes the directory of each replica that is not in assigned.
// It stays, empty, until Config.Destroy has succeeded, so that the call is repeated after a restart.
func (s *Set[T]) destroyUnassigned(assigned, destroying map[key]cluster.Replica) error {
	names, err := s.env.FS.List(s.config.Directory)
	if err != nil {
		return fmt.Errorf("%w: list %s: %w", errUnregisteredFiles, s.config.Directory, err)
	}
	var errs []error
	for _, name := range names {
		replicaKey, isReplica := parseDirectoryName(name)
		if _, found := assigned[replicaKey]; found || !isReplica {
			continue
		}
		directory := s.env.FS.PathJoin(s.config.Directory, name)
		err := s.emptyDirectory(replicaKey)
		if _, isRegistered := destroying[replicaKey]; err != nil && !isRegistered {
			err = fmt.Errorf("%w: %w", errUnregisteredFiles, err)
		}
		if err == nil && s.config.Destroy != nil {
			err = s.config.Destroy(replicaKey.epoch)
		}
		if err == nil {
			err = platform.RemoveDirectory(s.env.FS, directory)
		}
		if errs = append(errs, err); err == nil {
			s.env.Logger.Info("destroyed replica", slog.String("directory", directory))
		}
	}
	return errors.Join(errs...)
}
