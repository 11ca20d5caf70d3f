package membership

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/replicaset"
	"github.com/torvik/tombline/internal/roles/controller"
)

// A node never runs on its stored map. It only offers it to recovered controllers.
const (
	mapFileName = "map"
	mapMagic    = "TLMAP\x01"
)

func encodeStoredMap(clusterMap *cluster.Map) ([]byte, error) {
	body, err := cluster.EncodeDelta(cluster.Delta(*clusterMap))
	return codec.EncodeEnvelope(mapMagic, body), err
}

func decodeStoredMap(data []byte) (*cluster.Map, error) {
	body, err := codec.DecodeEnvelope(mapMagic, data)
	if err != nil {
		return nil, err
	}
	delta, err := cluster.DecodeDelta(body)
	if err != nil {
		return nil, err
	}
	return new(cluster.Map).Apply(delta)
}

// loadStoredMap sets a.storedMap, to an empty map if the file is unreadable.
// The other nodes of each partition have stored its placement too.
func (a *Agent) loadStoredMap() {
	data, err := platform.ReadFile(a.env.FS, a.identity.getPath(mapFileName))
	if err == nil {
		a.storedMap, err = decodeStoredMap(data)
	}
	if err != nil {
		a.storedMap = &cluster.Map{}
		if !errors.Is(err, fs.ErrNotExist) {
			a.env.Logger.Warn("ignoring the stored cluster map", "error", err)
		}
	}
}

// storeMap stores clusterMap. A node must follow the map on a full disk too, so a
// failure only makes the next heartbeat try again.
func (a *Agent) storeMap(clusterMap *cluster.Map) {
	data, err := encodeStoredMap(clusterMap)
	if err == nil {
		err = platform.WriteFileAtomically(a.env.FS, a.identity.getPath(mapFileName), data)
	}
	if err != nil && !a.isMapUnstored {
		a.env.Logger.Warn("cannot store the cluster map", "error", err)
	}
	a.storedMap, a.isMapUnstored = clusterMap, err != nil
}

// isAffectedBy reports whether delta changes the settings, the ingest rules, the cluster version,
// the progress of an adoption, a node, the slots, the number of partitions, or a partition with a replica on this node.
// So any survivor tells recovered controllers of a partition that has lost all its replicas.
func (a *Agent) isAffectedBy(delta cluster.Delta) bool {
	if delta.Settings != a.storedMap.Settings || delta.IngestRules.Version != a.storedMap.IngestRules.Version || delta.ClusterVersion != a.storedMap.ClusterVersion ||
		delta.ProvisionalVersion != a.storedMap.ProvisionalVersion {
		return true
	}
	return len(delta.Nodes)+len(delta.Slots) > 0 || slices.ContainsFunc(delta.Partitions, func(partition cluster.Partition) bool {
		return a.storedMap.FindPartition(partition.ID) == nil ||
			slices.ContainsFunc(slices.Concat(partition.Log, partition.Storage), func(replica cluster.Replica) bool { return replica.Node == a.LocalID() })
	})
}

// callCheck calls controller.CheckMethod. If the controllers were recovered, it first
// gives them what this directory holds. The map comes last, because it ends their wait.
func (a *Agent) callCheck(ctx context.Context) (*controller.CheckResponse, error) {
	for {
		response, err := callController(ctx, a, controller.CheckMethod, new(a.getCredential()))
		if err == nil && a.config.MergeControlLogs != nil {
			err = a.config.MergeControlLogs(ctx, response.NeedsAdoption && a.identity.content.Load().Quarantined)
		}
		if err != nil || !response.NeedsAdoption {
			return response, err
		}
		// The offer can have gated fields, and no peer tells the cluster version to a node that the controllers do not know.
		a.transport.RaiseClusterVersion(a.storedMap.ClusterVersion)
		if a.config.OfferLedger != nil {
			if err := a.config.OfferLedger(ctx); err != nil {
				return nil, err
			}
		}
		request := &controller.AdoptRequest{Credential: a.getCredential(), Map: *a.storedMap}
		if snapshot := a.config.Layouts.GetSnapshot(); snapshot.Version > response.LayoutVersion {
			request.Layout = snapshot.BuildDelta(0)
		}
		if request.HeldEpochs, err = a.listHeldEpochs(); err != nil {
			return nil, err
		}
		if _, err := callController(ctx, a, controller.AdoptMethod, request); err != nil {
			return nil, err
		}
	}
}

// listHeldEpochs returns the epochs of the replicas in the data directory.
func (a *Agent) listHeldEpochs() ([]cluster.Epoch, error) {
	logEpochs, logError := replicaset.ListEpochs(a.env.FS, a.identity.getPath(datadir.Log))
	storageEpochs, err := replicaset.ListEpochs(a.env.FS, a.identity.getPath(datadir.Storage))
	return append(logEpochs, storageEpochs...), errors.Join(logError, err)
}
