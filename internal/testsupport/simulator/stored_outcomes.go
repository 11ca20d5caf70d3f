package simulator

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/segment/audit"
)

// outcomeAudit is what the surviving disks have of the idempotency records that a log recovery has declared lost.
type outcomeAudit struct {
	// inOutcomes holds the positions whose outcome a storage replica of the partition has.
	inOutcomes map[string]bool
	// hasRowsWithoutOutcome holds the index of each batch with a row at any other such position.
	hasRowsWithoutOutcome map[int]bool
}

// listOutcomePositions returns the answers in an outcome file that the log with recoveryCount had. See docs/internals/format/store.md.
func listOutcomePositions(data []byte, recoveryCount uint64) (positions []string) {
	for frame := range bytes.SplitSeq(data, []byte("TOUT\x01")) {
		var outcomes partitionrpc.Outcomes
		if body, isIntact := codec.CutChecksum((&codec.Decoder{Data: frame}).ReadSized()); !isIntact || json.Unmarshal(body, &outcomes) != nil {
			continue
		}
		records, _ := outcomes.DecodeRecords(cluster.OffsetRange{Through: math.MaxUint64}) // The frame is intact.
		for _, logged := range records {
			if partitionrpc.GetRecoveryCount(logged.LogOffset) == recoveryCount {
				positions = append(positions, fmt.Sprint(logged.Partition, ":", logged.Offset))
			}
		}
	}
	return positions
}

// auditOutcomes adds an outcomeAudit to the audit of a log recovery. description names the storage replicas.
func (s *simulation) auditOutcomes(recovery client.Recovery, description *client.Cluster) {
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	result, batchIndexes := outcomeAudit{map[string]bool{}, map[int]bool{}}, map[string][]int{}
	for _, audited := range s.CloneIntactDisks() {
		isMember := slices.ContainsFunc(description.Partitions[recovery.Partition].Storage, func(replica client.Replica) bool {
			return replica.Node == audited.Name && replica.State != string(cluster.ReplicaDestroying) && replica.Failure == "" &&
				!slices.ContainsFunc(description.Nodes, func(node client.Node) bool { return node.ID == replica.NodeID && node.Quarantined })
		})
		for _, file := range s.Disks.ListDurableFiles(audited.Disk)[0] {
			isUnder := func(name string) bool {
				return strings.HasPrefix(file.Path, fmt.Sprint(GetDirectoryPath(name), recovery.Partition, "-"))
			}
			if isMember && isUnder(datadir.Storage) && strings.HasPrefix(path.Base(file.Path), "outcomes-") {
				for _, position := range listOutcomePositions(file.Data, partitionrpc.GetRecoveryCount(logpos.Offset(*recovery.MayBeLostAfter))) {
					result.inOutcomes[position] = true
				}
			}
			if !IsSegmentPath(file.Path) || !isUnder(datadir.Storage) && !isUnder(datadir.Log) && !IsShardPath(file.Path) {
				continue
			}
			if err := audit.VisitFile(audited.Disk, file.Path, audit.Visitor{Row: func(row *record.Row) {
				if id, found := findRecordID(row); found && (!IsShardPath(file.Path) || row.Position.Partition == recovery.Partition) {
					position := fmt.Sprint(recovery.Partition, ":", row.Position.Offset)
					batchIndexes[position] = append(batchIndexes[position], int(id)/recordIDsPerBatch)
				}
			}}); err != nil && !errors.Is(err, fs.ErrNotExist) {
				s.Failf("decode %s: %v", file.Path, err)
			}
		}
	}
	for position, indexes := range batchIndexes {
		if !result.inOutcomes[position] && (lossList{Recoveries: []client.Recovery{recovery}}).hasLostAnswer(position) {
			for _, batchIndex := range indexes {
				result.hasRowsWithoutOutcome[batchIndex] = true
			}
		}
	}
	readable := s.recoveryAudit.readable[getRecoveryKey(recovery)]
	readable.outcomeAudit = result
	s.recoveryAudit.readable[getRecoveryKey(recovery)] = readable
}
