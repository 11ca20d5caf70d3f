package controller

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/roles/catalog"
)

// fileCaller is the caller in the audit log of a change that configuration files have made.
const fileCaller = "configuration"

// listFiles returns the files that the controllers, or the other nodes, have reported as of d, and the names of those that have not.
func (d *mapBuilder) listFiles(ofControllers bool) (files []settings.Values, silentNames []string) {
	addRecord := func(record *nodeRecord) {
		switch {
		case record.HasRole(cluster.RoleController) != ofControllers || record.Decommissioned:
		case record.File == nil:
			silentNames = append(silentNames, record.Name)
		case !record.Replaced:
			files = append(files, *record.File)
		}
	}
	for _, record := range d.Nodes {
		addRecord(record)
	}
	for id, record := range d.base.nodes {
		if d.Nodes[id] == nil {
			addRecord(record)
		}
	}
	return files, silentNames
}

// listControllerFiles is listFiles for the controllers, with sorted names. An initial voter is one before it has registered.
func (d *mapBuilder) listControllerFiles(voters []uint64) (files []settings.Values, awaitedNames []string) {
	files, awaitedNames = d.listFiles(true)
	for _, voter := range voters {
		if d.findNode(cluster.NodeID(voter)) == nil {
			awaitedNames = append(awaitedNames, cluster.NodeID(voter).String())
		}
	}
	slices.Sort(awaitedNames)
	return files, awaitedNames
}

// followFiles adds to d what the files of the controllers decide: the largest values until the
// settings are final, and at any time the values of a majority that delete nothing.
func (d *mapBuilder) followFiles(voters []uint64) {
	files, awaitedNames := d.listControllerFiles(voters)
	next := &d.Header.Settings
	// Lost controllers may have committed other settings.
	if d.Header.Adoption.IsOpen || len(files) == 0 {
		return
	}
	if !next.IsFinal {
		next.Retention, next.LinkHorizon, next.StorageCopies, next.IsFinal = 0, 0, 0, len(awaitedNames) == 0
		for _, file := range files {
			next.Retention, next.LinkHorizon = max(next.Retention, file.Retention), max(next.LinkHorizon, file.LinkHorizon)
			next.StorageCopies = max(next.StorageCopies, file.StorageCopies)
		}
	}
	quorum := (len(files)+len(awaitedNames))/2 + 1
	followMajority(&next.Values, files, quorum, func(v *settings.Values) *time.Duration { return &v.RegroupInterval })
	followMajority(&next.Values, files, quorum, func(v *settings.Values) *time.Duration { return &v.RegroupDelay })
	followMajority(&next.Values, files, quorum, func(v *settings.Values) *time.Duration { return &v.Window })
	followMajority(&next.Values, files, quorum, func(v *settings.Values) *time.Duration { return &v.RepairDelay })
	selectMatching := func(v *settings.Values) *string { return &v.MatchingDigest }
	// Dedicated controllers may lack the rules that keep the records of other parties.
	if followMajority(&next.Values, files, quorum, selectMatching); next.MatchingDigest == "" {
		otherFiles, silentNames := d.listFiles(false)
		followMajority(&next.Values, otherFiles, max((len(otherFiles)+len(silentNames))/2+1, 2), selectMatching)
	}
	if d.base.Settings.IsFinal && next.Values != d.base.Settings.Values {
		d.auditSettings(fileCaller)
	}
}

// followMajority sets one field of committed to the value that quorum of files have, if there is one.
func followMajority[Value comparable](committed *settings.Values, files []settings.Values, quorum int, selectField func(*settings.Values) *Value) {
	counts := map[Value]int{}
	for index := range files {
		value := *selectField(&files[index])
		if counts[value]++; counts[value] >= quorum {
			*selectField(committed) = value
		}
	}
}

// auditSettings records each setting that d changes.
func (d *mapBuilder) auditSettings(caller string) {
	d.AuditEvent = &audit.Event{Action: audit.ActionChangeSettings, Caller: caller, Target: "cluster", Details: map[string]string{}}
	for _, difference := range d.base.Settings.ListDifferences(d.Header.Settings.Values) {
		d.AuditEvent.Details[difference.Name], d.AuditEvent.Details["previous_"+difference.Name] = difference.FileValue, difference.ClusterValue
	}
}

// getCopyCount returns the number of copies that the placement maintains. Until the settings
// are final, it is at least what most partitions have, so no file removes a third copy.
func (s *state) getCopyCount() int {
	if s.Settings.IsFinal || len(s.clusterMap.Partitions) == 0 {
		return s.Settings.StorageCopies
	}
	counts := make([]int, len(s.clusterMap.Partitions))
	for index, partition := range s.clusterMap.Partitions {
		for _, replica := range partition.Storage {
			if replica.State == cluster.ReplicaActive {
				counts[index]++
			}
		}
	}
	slices.Sort(counts)
	return max(s.Settings.StorageCopies, min(counts[len(counts)/2], settings.MaxStorageCopies))
}

func (s *Service) buildLayoutConfig(current *state, uptime time.Duration) catalog.Config {
	committed := current.clusterMap.GetSettings()
	config := catalog.Config{
		CopyCount: current.getCopyCount(), RoundInterval: committed.RegroupInterval, Window: committed.GetWindow(),
		LinkHorizon: committed.GetLinkRowHorizon(uptime), Retention: committed.GetRetention(uptime), MinRunRowCount: s.config.MinRunRowCount,
	}
	if !committed.IsFinal {
		config.LinkHorizon = settings.Unlimited
	}
	return config
}

func describeSettings(values settings.Values) client.Settings {
	return client.Settings{
		Retention: settings.FormatDuration(values.Retention), LinkHorizon: settings.FormatDuration(values.LinkHorizon), StorageCopies: values.StorageCopies,
		RegroupInterval: settings.FormatDuration(values.RegroupInterval), RegroupDelay: settings.FormatDuration(values.RegroupDelay),
		Window: settings.FormatDuration(values.Window), RepairDelay: settings.FormatDuration(values.RepairDelay),
	}
}

// listDifferingSettings compares the file of the last boot of the node with id.
func (s *state) listDifferingSettings(id cluster.NodeID) (differences []client.SettingDifference) {
	if record := s.nodes[id]; record.File != nil && !record.Decommissioned && !record.Replaced {
		for _, difference := range s.Settings.ListDifferences(*record.File) {
			differences = append(differences, client.SettingDifference(difference))
		}
	}
	return differences
}

// checkSettingsFinal returns a status.Conflict that names the nodes for which the settings wait, if there are any.
func (s *Service) checkSettingsFinal(current *state) error {
	if current.Adoption.IsOpen {
		return current.checkAwaitedNodes(cluster.AllRoles...)
	}
	if current.Settings.IsFinal {
		return nil
	}
	_, awaitedNames := newMapBuilder(current).listControllerFiles(s.group.Raft().Status().Voters)
	if len(awaitedNames) == 0 {
		return status.Errorf(status.Unavailable, "the settings are being committed")
	}
	return status.Errorf(status.Conflict, "these controllers have not reported their configuration: %s. Start them, or attest that their disks are destroyed",
		strings.Join(awaitedNames, ", "))
}

// assessConfiguration returns client.Health.Configuration. pendingCause is the result of checkSettingsFinal.
func assessConfiguration(nodes []client.Node, pendingCause error) client.Condition {
	if pendingCause != nil {
		return client.Condition{State: client.ConfigurationPending, Description: "Nothing expires, because " + status.FromError(pendingCause).Message + "."}
	}
	differing := slices.DeleteFunc(slices.Clone(nodes), func(node client.Node) bool { return len(node.DifferingSettings) == 0 })
	if len(differing) == 0 {
		return client.Condition{State: client.ConfigurationConsistent, Description: "Every node has started with the settings of the cluster."}
	}
	var texts []string
	for _, difference := range differing[0].DifferingSettings {
		texts = append(texts, fmt.Sprintf("%s is %s instead of %s", difference.Name, difference.FileValue, difference.ClusterValue))
	}
	description := fmt.Sprintf("In the file with which %s has started, %s. The cluster ignores that.", differing[0].Name, strings.Join(texts, ", "))
	if len(differing) > 1 {
		description += fmt.Sprintf(" The files of %d nodes differ.", len(differing))
	}
	return client.Condition{State: client.ConfigurationDiffers, Description: description}
}
