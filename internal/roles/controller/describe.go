package controller

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/placement"
)

func (l *leadership) describeCluster(ctx context.Context, _ cluster.NodeID, _ *struct{}) (*client.Cluster, error) {
	if err := l.waitForFirstReports(ctx); err != nil {
		return nil, err
	}
	if err := l.group.ReadIndex(ctx); err != nil {
		return nil, err
	}
	recoveries, err := listRecoveries(l.group)
	if err != nil {
		return nil, err
	}
	if l.statusBandwidth.isExhausted() {
		return nil, status.Errorf(status.Unavailable, "the control leader is sending its limit of %d bytes of cluster status a second", statusBytesPerSecond)
	}
	current := l.state.Load()
	l.statusBandwidth.charge(statusEntryBytes * (len(current.nodes) + len(current.clusterMap.Partitions)))
	description := &client.Cluster{
		Nodes:             []client.Node{},
		Partitions:        []client.Partition{},
		Slots:             []client.SlotRange{},
		CompletedSequence: uint64(l.Completed().Sequence),
		MapVersion:        current.MapVersion,
		ClusterVersion:    uint32(current.ClusterVersion),
		Settings:          describeSettings(current.Settings.Values),
	}
	if l.config.LedgerHead != nil {
		description.ErasureSequence = uint64(l.config.LedgerHead())
	}
	if l.config.DescribeLedger != nil {
		if err := l.config.DescribeLedger(description); err != nil {
			return nil, err
		}
	}
	if local := current.nodes[l.localID]; local != nil {
		description.ControllerLeader = local.Name
	}

	statuses, voters := l.liveness.listStatuses(current), l.group.Raft().Status().Voters
	nodes := slices.SortedFunc(slices.Values(current.clusterMap.Nodes), func(first, second cluster.Node) int {
		return cmp.Or(len(first.Name)-len(second.Name), cmp.Compare(first.Name, second.Name), cmp.Compare(first.Epoch, second.Epoch))
	})
	for _, node := range nodes {
		described := describeNode(&node, statuses[node.ID])
		described.ControlVoter = slices.Contains(voters, uint64(node.ID))
		release := current.nodes[node.ID].Release
		described.Build, described.MinClusterVersion, described.MaxClusterVersion = release.Build, uint32(release.Versions.Min), uint32(release.Versions.Max)
		described.DifferingSettings = current.listDifferingSettings(node.ID)
		description.Nodes = append(description.Nodes, described)
	}

	input := l.buildInput(current)
	description.Layout = l.describeLayout(l.buildLayoutInput(current, input))
	for _, partition := range current.clusterMap.Partitions {
		frontier := current.layout.GetFrontier(partition.ID)
		described := client.Partition{
			ID:               uint32(partition.ID),
			Log:              describeReplicas(input, partition.Log),
			Storage:          describeReplicas(input, partition.Storage),
			UnderReplicated:  placement.IsUnderReplicated(input, &partition) || frontier > 0 && description.Layout.UnderReplicatedCount > 0,
			Unreadable:       placement.IsUnreadable(input, &partition) || frontier > 0 && description.Layout.UnreadableCount > 0,
			RegroupedThrough: uint64(frontier),
		}
		for _, lost := range partition.LostBatches {
			described.LostBatches = append(described.LostBatches, client.OffsetRange{After: uint64(lost.After), Through: uint64(lost.Through)})
		}
		if leader, found := input.Leaders[partition.ID]; found {
			described.Leader, described.IngestRefusal = current.nodes[leader.Node].Name, leader.Report.IngestRefusal
		}
		for _, recovery := range recoveries {
			if recovery.Partition == described.ID {
				described.Recoveries = append(described.Recoveries, recovery.Recovery)
			}
		}
		description.Partitions = append(description.Partitions, described)
	}
	for _, slots := range current.clusterMap.Slots {
		description.Slots = append(description.Slots, client.SlotRange{
			First: uint16(slots.First), Last: uint16(slots.Last), Partition: uint32(slots.Partition), MovingFrom: (*uint32)(slots.MovingFrom),
		})
	}
	description.Health = assessHealth(description, l.liveness.describeBrokenLinks(current))
	l.linkLimits.addToCondition(&description.Health.Writes, current.clusterMap)
	description.Health.Configuration = assessConfiguration(description.Nodes, l.checkSettingsFinal(current))
	return description, nil
}

// waitForFirstReports returns once this leadership has heard from every node or counts it as down. Until
// then, the replicas of a silent node would look missing, and those of a dead one would look intact.
func (l *leadership) waitForFirstReports(ctx context.Context) error {
	for {
		isKnown := true
		for _, node := range l.liveness.listStatuses(l.state.Load()) {
			isKnown = isKnown && (!node.LastHeard.IsZero() || node.State == StateDown || node.State == StateDecommissioned)
		}
		if isKnown {
			return nil
		}
		if err := platform.Sleep(ctx, verdictPollInterval); err != nil {
			return status.Errorf(status.Unavailable, "the control leader is new, and waits for the first heartbeat of each node")
		}
	}
}

func describeNode(node *cluster.Node, nodeStatus NodeStatus) client.Node {
	described := client.Node{
		ID: node.ID.String(), Name: node.Name, Roles: []string{}, State: nodeStatus.State, Zone: node.Zone,
		HTTPURL: node.HTTPURL, GRPCAddress: node.GRPCAddress, Replaced: nodeStatus.Replaced, Quarantined: nodeStatus.Quarantined,
	}
	for _, role := range node.Roles {
		described.Roles = append(described.Roles, string(role))
	}
	if report := nodeStatus.Report; report != nil {
		described.SpillBytes, described.StoredBytes = report.SpillBytes, report.StoredBytes
		described.PendingCompactionBytes, described.DiskAvailableBytes = report.PendingCompactionBytes, report.DiskAvailableBytes
		described.CPUSeconds = report.CPUSeconds
		if nodeStatus.State != StateDown && nodeStatus.State != StateDecommissioned {
			described.IngestRefusal = report.IngestRefusal
			if len(report.WriteErrors) > 0 {
				described.WriteError = slices.MaxFunc(report.WriteErrors, func(first, second cluster.WriteError) int { return cmp.Compare(first.Age, second.Age) }).Message
			}
		}
	}
	return described
}

func describeReplicas(input placement.Input, replicas []cluster.Replica) []client.Replica {
	described := make([]client.Replica, len(replicas))
	for index, replica := range replicas {
		report := input.Replicas[replica.Epoch]
		described[index] = client.Replica{
			Node: input.Map.FindNode(replica.Node).Name, NodeID: replica.Node.String(), State: string(replica.State), Offset: uint64(report.Through), Failure: report.Failure,
			Corrupt: report.IsCorrupt,
		}
	}
	return described
}

// collector exports the metrics of the cluster. Only the leader has any.
type collector struct {
	service                               *Service
	nodes, underReplicated, withoutLeader *prometheus.Desc
	windows, linkWindows, shards          *prometheus.Desc
	underReplicatedBytes                  *prometheus.Desc
	differingNodes, settingsPending       *prometheus.Desc
}

func newCollector(service *Service) *collector {
	return &collector{
		service:         service,
		nodes:           prometheus.NewDesc("tombline_controller_nodes", "Registered nodes by state.", []string{"state"}, nil),
		underReplicated: prometheus.NewDesc("tombline_controller_under_replicated_partitions", "Partitions with fewer than 3 log replicas or storage_copies storage replicas that are active and up.", nil, nil),
		withoutLeader:   prometheus.NewDesc("tombline_controller_leaderless_partitions", "Partitions for which no node reports leadership.", nil, nil),

		windows:              prometheus.NewDesc("tombline_controller_windows", "Windows with regrouped records.", nil, nil),
		linkWindows:          prometheus.NewDesc("tombline_controller_link_windows", "Windows whose links have not expired.", nil, nil),
		shards:               prometheus.NewDesc("tombline_controller_shards", "Shards by state.", []string{"state"}, nil),
		underReplicatedBytes: prometheus.NewDesc("tombline_controller_under_replicated_shard_bytes", "Size of one copy of the shards that lack a copy.", nil, nil),

		differingNodes:  prometheus.NewDesc("tombline_controller_nodes_with_differing_settings", "Nodes whose configuration file differs from the settings of the cluster.", nil, nil),
		settingsPending: prometheus.NewDesc("tombline_controller_settings_pending", "1 while nothing expires because the settings wait for a node.", nil, nil),
	}
}

func (c *collector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- c.nodes
	descriptions <- c.underReplicated
	descriptions <- c.withoutLeader
	descriptions <- c.windows
	descriptions <- c.linkWindows
	descriptions <- c.shards
	descriptions <- c.underReplicatedBytes
	descriptions <- c.differingNodes
	descriptions <- c.settingsPending
}

func (c *collector) Collect(metrics chan<- prometheus.Metric) {
	l := c.service.leadership.Load()
	if l == nil {
		return
	}
	current := l.state.Load()
	nodeCounts := map[string]float64{StateUp: 0, StateDown: 0, StateRecovering: 0, StateDraining: 0, StateDecommissioned: 0}
	for _, nodeStatus := range l.liveness.listStatuses(current) {
		nodeCounts[nodeStatus.State]++
	}
	for nodeState, count := range nodeCounts {
		metrics <- prometheus.MustNewConstMetric(c.nodes, prometheus.GaugeValue, count, nodeState)
	}
	var differingCount, pendingValue float64
	for id := range current.nodes {
		if len(current.listDifferingSettings(id)) > 0 {
			differingCount++
		}
	}
	if !current.clusterMap.GetSettings().IsFinal {
		pendingValue = 1
	}
	metrics <- prometheus.MustNewConstMetric(c.differingNodes, prometheus.GaugeValue, differingCount)
	metrics <- prometheus.MustNewConstMetric(c.settingsPending, prometheus.GaugeValue, pendingValue)
	input := l.buildInput(current)
	var underReplicatedCount float64
	for index := range input.Map.Partitions {
		if placement.IsUnderReplicated(input, &input.Map.Partitions[index]) {
			underReplicatedCount++
		}
	}
	metrics <- prometheus.MustNewConstMetric(c.underReplicated, prometheus.GaugeValue, underReplicatedCount)
	metrics <- prometheus.MustNewConstMetric(c.withoutLeader, prometheus.GaugeValue, float64(len(input.Map.Partitions)-len(input.Leaders)))

	layoutInput := l.buildLayoutInput(current, input)
	var linkWindowCount float64
	for _, window := range layoutInput.Layout.Windows {
		if !window.IsEmpty() && !window.HasExpiredLinks {
			linkWindowCount++
		}
	}
	metrics <- prometheus.MustNewConstMetric(c.linkWindows, prometheus.GaugeValue, linkWindowCount)
	described := l.describeLayout(layoutInput)
	metrics <- prometheus.MustNewConstMetric(c.windows, prometheus.GaugeValue, float64(described.WindowCount))
	metrics <- prometheus.MustNewConstMetric(c.underReplicatedBytes, prometheus.GaugeValue, float64(described.UnderReplicatedBytes))
	for shardState, count := range map[string]int{
		"healthy":          described.ShardCount - described.UnderReplicatedCount - described.LostCount,
		"under_replicated": described.UnderReplicatedCount - described.UnreadableCount,
		"unreadable":       described.UnreadableCount,
		"lost":             described.LostCount,
	} {
		metrics <- prometheus.MustNewConstMetric(c.shards, prometheus.GaugeValue, float64(count), shardState)
	}
}
