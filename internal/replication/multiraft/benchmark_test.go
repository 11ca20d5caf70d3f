package multiraft

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// latencyMachine records the time from Propose to Apply, and the boundaries to compact at.
type latencyMachine struct {
	start      time.Time
	leaderTerm atomic.Uint64
	boundaries chan logpos.Index
	mutex      sync.Mutex
	latencies  []time.Duration
}

func (m *latencyMachine) Apply(entries []Entry) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, entry := range entries {
		if entry.Data == nil {
			continue
		}
		m.latencies = append(m.latencies, time.Since(m.start)-time.Duration(binary.LittleEndian.Uint64(entry.Data[1:])))
		if entry.Data[0] == 'B' {
			m.boundaries <- entry.Index
		}
	}
}

func (m *latencyMachine) getSortedLatencies() []time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Sorted(slices.Values(m.latencies))
}

func (*latencyMachine) Restore(logpos.Index, []byte) error { return nil }
func (*latencyMachine) PrepareSnapshot(context.Context, cluster.NodeID, logpos.Index, []byte) error {
	return nil
}
func (m *latencyMachine) SetLeadership(term uint64, _ bool) { m.leaderTerm.Store(term) }

// startLoopbackGroup starts three replicas on the real disk and loopback. The first one leads.
func startLoopbackGroup(b *testing.B, config Config) (groups []*Group, leader *latencyMachine) {
	secret := security.GenerateSecret()
	var addresses sync.Map
	for id := range cluster.NodeID(3) {
		env := platform.NewSystemEnv()
		endpoint, err := transport.New(env, transport.Config{
			LocalID: id + 1, ListenAddress: "127.0.0.1:0", Secret: secret,
			ResolveAddress: func(id cluster.NodeID) (string, bool) {
				address, ok := addresses.Load(id)
				return fmt.Sprint(address), ok
			},
		})
		require.NoError(b, err)
		addresses.Store(id+1, endpoint.Address())
		host, machine := NewHost(env, endpoint, config), &latencyMachine{start: time.Now(), boundaries: make(chan logpos.Index, 1024)}
		group, err := host.StartGroup(GroupConfig{
			ReplicaID: uint64(id) + 1, Directory: b.TempDir(), InitialVoters: []uint64{1, 2, 3}, StateMachine: machine,
			ResolveNode: func(id uint64) (cluster.NodeID, bool) { return cluster.NodeID(id), true },
			IsBoundary:  func(data []byte) bool { return data[0] == 'B' },
		})
		require.NoError(b, err)
		var compactor sync.WaitGroup
		compactor.Go(func() {
			for index := range machine.boundaries {
				_ = group.Compact(index, nil) // It fails only at the end of the benchmark.
			}
		})
		b.Cleanup(func() {
			host.Close()
			close(machine.boundaries)
			compactor.Wait()
			require.NoError(b, endpoint.Close())
		})
		if groups = append(groups, group); id == 0 {
			leader = machine
		}
	}
	groups[0].Campaign()
	waitUntil(b, 10*time.Second, "replica 1 leads", func() bool { return leader.leaderTerm.Load() != 0 })
	return groups, leader
}

func readProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkReplication proposes at Poisson times, with a compaction every 2 s.
// CPU time and counts are the sums over three replicas. Run it with -benchtime 4s.
func BenchmarkReplication(b *testing.B) {
	for _, load := range []struct{ entryKiB, rate int }{{20, 50}, {20, 1000}, {1, 20000}, {500, 200}} {
		for _, delay := range []time.Duration{time.Nanosecond, 2 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond} {
			b.Run(fmt.Sprintf("size=%dKiB/rate=%d/delay=%v", load.entryKiB, load.rate, delay), func(b *testing.B) {
				groups, leader := startLoopbackGroup(b, Config{MaxCommitDelay: delay})
				random, startCPUTime := rand.New(rand.NewPCG(1, 1)), readProcessCPUTime(b)
				due, lastBoundary := time.Now(), time.Now()
				for b.Loop() {
					due = due.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(load.rate)))
					time.Sleep(time.Until(due))
					data := make([]byte, load.entryKiB<<10)
					if due.Sub(lastBoundary) > 2*time.Second {
						data[0], lastBoundary = 'B', due
					}
					binary.LittleEndian.PutUint64(data[1:], uint64(time.Since(leader.start)))
					require.NoError(b, groups[0].Propose(leader.leaderTerm.Load(), data))
				}
				waitUntil(b, 10*time.Second, "every entry is applied", func() bool { return groups[0].Status().Applied >= logpos.Index(b.N)+2 })
				b.ReportMetric(float64((readProcessCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
				var syncCount, messageCount float64
				for _, group := range groups {
					syncCount += readCounter(group.host.metrics.syncs)
					messageCount += readCounter(group.host.metrics.messages)
				}
				latencies := leader.getSortedLatencies()
				b.ReportMetric(syncCount/float64(b.N), "fsyncs/op")
				b.ReportMetric(messageCount/float64(b.N), "messages/op")
				b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
			})
		}
	}
}

// BenchmarkIdleGroup measures the CPU time of three idle replicas, in percent of a core.
func BenchmarkIdleGroup(b *testing.B) {
	startLoopbackGroup(b, Config{})
	startCPUTime := readProcessCPUTime(b)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(100*float64(readProcessCPUTime(b)-startCPUTime)/float64(b.Elapsed()), "cpu-%")
}
