package membership

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/multiraft"
)

// The files of this package in the data directory; see docs/internals/format/identity.md.
const (
	identityFileName   = "identity"
	mirrorFileName     = "identity.mirror"
	generationFileName = "identity.generation"
	lockFileName       = "identity.lock"

	identityHeaderFormat = "tombline-identity 1 %08x"
)

// identityContent is the content of the identity file.
type identityContent struct {
	ID cluster.NodeID `json:"id"`
	// ClusterID is 0 until the directory first joins a cluster. It survives a wipe.
	ClusterID  uint64 `json:"cluster_id,omitempty"`
	WrappedKey []byte `json:"wrapped_key,omitempty"`
	// InitialVoters is set on the controllers that formed the cluster.
	InitialVoters []cluster.NodeID `json:"initial_voters,omitempty"`
	// AwaitsRestore is set if a controller had a backup of the ledger to restore when this one first started.
	AwaitsRestore bool `json:"awaits_restore,omitempty"`
	// Peers is the part of the map that a boot needs before it has the map.
	Peers       []cluster.Peer `json:"peers,omitempty"`
	Quarantined bool           `json:"quarantined,omitempty"`
	// IsRecoverySeed is set from a recovery of the controllers on this directory until another controller has joined its group.
	IsRecoverySeed bool `json:"is_recovery_seed,omitempty"`
	// Wiping is set from the decision to wipe until the successor has its identity.
	Wiping bool `json:"wiping,omitempty"`
	// KeepsStorage exempts the replicas and the shards from the wipe. It lasts as long as Predecessor.
	KeepsStorage bool `json:"keeps_storage,omitempty"`
	// Predecessor is the previous ID of the directory, until the controller knows
	// that it was wiped.
	Predecessor cluster.NodeID `json:"predecessor,omitempty"`
	// Decommissioned makes the successor exit instead of joining.
	Decommissioned bool `json:"decommissioned,omitempty"`
}

func (c *identityContent) isFresh() bool { return c.ClusterID == 0 && len(c.InitialVoters) == 0 }

func encodeIdentity(content *identityContent) ([]byte, error) {
	return encodePaddedIdentity(content, 0)
}

// encodePaddedIdentity appends paddingBytes of spaces to the JSON text.
func encodePaddedIdentity(content *identityContent, paddingBytes int) ([]byte, error) {
	body, err := json.MarshalIndent(content, "", "  ")
	body = append(append(body, bytes.Repeat([]byte{' '}, paddingBytes)...), '\n')
	return append(fmt.Appendf(nil, identityHeaderFormat+"\n", codec.ComputeChecksum(body)), body...), err
}

func decodeIdentity(data []byte) (*identityContent, error) {
	header, body, _ := bytes.Cut(data, []byte("\n"))
	if string(header) != fmt.Sprintf(identityHeaderFormat, codec.ComputeChecksum(body)) {
		return nil, errors.New("unknown format version or wrong checksum")
	}
	var content identityContent
	if err := json.Unmarshal(body, &content); err != nil {
		return nil, err
	}
	if content.ID == 0 {
		return nil, errors.New("the node ID is 0")
	}
	return &content, nil
}

// ReadClusterKey returns the cluster key that is stored in dataDirectory. It
// neither locks nor modifies the directory. Its error wraps fs.ErrNotExist if the
// directory has no key, which means that it has never held data.
func ReadClusterKey(filesystem vfs.FS, dataDirectory string, secret security.Secret) ([32]byte, error) {
	content, err := readIdentity(filesystem, dataDirectory)
	if err != nil {
		return [32]byte{}, err
	}
	if len(content.WrappedKey) == 0 {
		return [32]byte{}, fmt.Errorf("read the cluster key in %s: %w", dataDirectory, fs.ErrNotExist)
	}
	return secret.UnwrapKey(content.WrappedKey)
}

// Identity is a locked data directory with its node ID and its generation.
type Identity struct {
	env        platform.Env
	directory  string
	lock       io.Closer
	content    atomic.Pointer[identityContent]
	generation *generationFile
	// isFirstStart is set if OpenIdentity has found the directory empty.
	isFirstStart bool
}

// OpenIdentity locks dataDirectory and reads its identity. An empty directory
// receives a new ID. So does one that the Agent has marked for a wipe, after
// everything in it has been deleted. Call it before any other use of the directory.
func OpenIdentity(env platform.Env, dataDirectory string) (*Identity, error) {
	if err := platform.CreateDirectory(env.FS, dataDirectory); err != nil {
		return nil, err
	}
	i := &Identity{env: env, directory: dataDirectory}
	var err error
	if i.lock, err = env.FS.Lock(i.getPath(lockFileName)); err != nil {
		return nil, fmt.Errorf("lock data directory %s, which another process may be using: %w", dataDirectory, err)
	}
	if err := i.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("open data directory %s: %w", dataDirectory, err), i.lock.Close())
	}
	return i, nil
}

// ID returns the ID of the directory.
func (i *Identity) ID() cluster.NodeID { return i.content.Load().ID }

// Clock returns the clock of retention, which the directory stores.
func (i *Identity) Clock() *clusterclock.Clock { return i.generation.clock }

// LogPositions returns the record of how far each Raft log of the directory reaches.
func (i *Identity) LogPositions() multiraft.LogPositions { return i.generation }

// ResetControlLogPosition durably permits the log of the control group, which must
// not be open, to be shorter than it has been. Agent.Run must not be running.
func (i *Identity) ResetControlLogPosition() error {
	i.generation.SetLogPosition(uint64(i.ID()), 0)
	_, err := i.generation.advance()
	return err
}

// MarkRecoverySeed durably permits the replica of the control group, which has just been recovered, to run in a quarantine.
func (i *Identity) MarkRecoverySeed() error {
	return i.update(func(content *identityContent) { content.IsRecoverySeed = true })
}

// Close unlocks the directory. Agent.Join and Agent.Run must have returned.
func (i *Identity) Close() error { return errors.Join(i.generation.close(), i.lock.Close()) }

func (i *Identity) getPath(name string) string { return i.env.FS.PathJoin(i.directory, name) }

func (i *Identity) load() error {
	content, err := readIdentity(i.env.FS, i.directory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		i.isFirstStart, err = true, i.initialize()
	case err == nil && content.Wiping:
		err = i.wipe(content)
	case err == nil:
		i.content.Store(content)
		err = i.repairIdentityFiles()
	}
	if err != nil {
		return err
	}
	return i.openGeneration()
}

// listDataNames returns the entries of the directory that other packages own.
func (i *Identity) listDataNames() ([]string, error) {
	names, err := i.env.FS.List(i.directory)
	ignored := []string{
		lockFileName, identityFileName, mirrorFileName, generationFileName, "lost+found",
		identityFileName + platform.TemporarySuffix, mirrorFileName + platform.TemporarySuffix, generationFileName + platform.TemporarySuffix,
	}
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(ignored, name) }), err
}

// initialize gives a directory its first identity. It refuses one with other
// content: that would be data without an owner, or files that a wipe must not delete.
func (i *Identity) initialize() error {
	names, err := i.listDataNames()
	if err != nil {
		return err
	}
	if len(names) > 0 {
		return fmt.Errorf("it contains %q but no %s file, expected an empty directory", slices.Min(names), identityFileName)
	}
	return i.create(&identityContent{})
}

// deleteData durably deletes everything that other packages own, except keptNames.
func (i *Identity) deleteData(keptNames ...string) error {
	names, err := i.listDataNames()
	if err != nil {
		return err
	}
	for _, name := range names {
		if slices.Contains(keptNames, name) {
			continue
		}
		if err := i.deleteEntry(name); err != nil {
			return fmt.Errorf("wipe: %w", err)
		}
	}
	return platform.SyncDirectory(i.env.FS, i.directory)
}

// deleteEntry deletes the entry with name. A directory of records can be a symbolic link
// to another disk, so it is emptied first, and its target must exist.
func (i *Identity) deleteEntry(name string) error {
	if slices.Contains([]string{datadir.Log, datadir.Storage, datadir.Shards, datadir.Exports}, name) {
		if err := platform.EmptyDirectory(i.env.FS, i.getPath(name)); err != nil && !errors.Is(err, syscall.ENOTDIR) {
			return err
		}
	}
	return i.env.FS.RemoveAll(i.getPath(name))
}

// wipe deletes the data, then replaces the identity. A crash repeats it.
func (i *Identity) wipe(previous *identityContent) error {
	successor := &identityContent{ClusterID: previous.ClusterID, Peers: previous.Peers, Predecessor: previous.ID, Decommissioned: previous.Decommissioned}
	var keptNames []string
	if previous.KeepsStorage {
		successor.KeepsStorage, successor.WrappedKey, keptNames = true, previous.WrappedKey, []string{
			datadir.Storage, datadir.Shards, datadir.Layout, datadir.Layout + ".delta", datadir.Log, datadir.Idempotency,
		}
	}
	if err := i.deleteData(keptNames...); err != nil {
		return err
	}
	i.env.Logger.Info("wiped the data directory", "previous_id", previous.ID, "kept", keptNames)
	return i.create(successor)
}

// create stores content under a new ID. The identity file comes last, as the commit.
func (i *Identity) create(content *identityContent) error {
	for content.ID == 0 {
		content.ID = cluster.NodeID(platform.RandomUint64())
	}
	if err := createGenerationFile(i.env.FS, i.getPath(generationFileName), content.ID); err != nil {
		return err
	}
	return i.store(content)
}

func (i *Identity) store(content *identityContent) error {
	data, err := encodeIdentity(content)
	if err == nil {
		err = i.writeIdentityFiles(data)
	}
	if err == nil {
		i.content.Store(content)
	}
	return err
}

// update durably applies modify to a copy of the content. Calls must not overlap.
func (i *Identity) update(modify func(*identityContent)) error {
	content := *i.content.Load()
	modify(&content)
	return i.store(&content)
}

// remove empties the directory, also of what this boot has created before Join.
func (i *Identity) remove() error {
	if err := i.deleteData(); err != nil {
		return err
	}
	if err := i.removeMirror(); err != nil {
		return err
	}
	if err := i.env.FS.Remove(i.getPath(identityFileName)); err != nil {
		return err
	}
	if err := platform.SyncDirectory(i.env.FS, i.directory); err != nil {
		return err
	}
	return i.env.FS.Remove(i.getPath(generationFileName))
}
