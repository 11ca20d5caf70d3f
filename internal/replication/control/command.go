package control

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// commandHeaderBytes is the version, the proposal ID, the time and the name's length.
	commandHeaderBytes = 18
	// A request of ungatedEntryVersion precedes the cluster version, and may have JSON fields that no longer exist.
	ungatedEntryVersion = 1
	entryVersion        = 2
)

// commandEntry is the content of a log entry.
type commandEntry struct {
	version    byte
	proposalID uint64
	time       time.Time
	name       string
	request    []byte
}

func (e commandEntry) appendHeader(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(append(dst, e.version), e.proposalID)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(e.time.UnixNano()))
	return append(append(dst, byte(len(e.name))), e.name...)
}

func decodeCommandEntry(data []byte) (commandEntry, error) {
	if len(data) < commandHeaderBytes || data[0] < ungatedEntryVersion || data[0] > entryVersion || len(data) < commandHeaderBytes+int(data[17]) {
		return commandEntry{}, fmt.Errorf("command of %d bytes is not of format version %d or %d", len(data), ungatedEntryVersion, entryVersion)
	}
	nameEnd := commandHeaderBytes + int(data[17])
	return commandEntry{
		version: data[0], proposalID: binary.LittleEndian.Uint64(data[1:]), time: time.Unix(0, int64(binary.LittleEndian.Uint64(data[9:]))).UTC(),
		name: string(data[commandHeaderBytes:nameEnd]), request: data[nameEnd:],
	}, nil
}

// Tx is the transaction of one command. Its reads see its own writes.
type Tx struct {
	batch *pebble.Batch
	index logpos.Index
	time  time.Time
	hooks []func()
	// storageError is a local fault, which other replicas do not share.
	// keyError is the command's own mistake.
	storageError, keyError error
}

// Get reads the state; see Reader.
func (tx *Tx) Get(key []byte) ([]byte, bool, error) {
	value, found, err := pebbleReader{tx.batch}.Get(key)
	tx.storageError = cmp.Or(tx.storageError, err)
	return value, found, err
}

// Scan reads the state; see Reader. It does not see the writes that visit makes.
func (tx *Tx) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	err := pebbleReader{tx.batch}.Scan(lower, upper, reverse, visit)
	tx.storageError = cmp.Or(tx.storageError, err)
	return err
}

// Set stores a copy of value. The first byte of key must be neither 0 nor 0xff.
func (tx *Tx) Set(key, value []byte) {
	if tx.checkKey(key) {
		tx.storageError = cmp.Or(tx.storageError, tx.batch.Set(key, value, nil))
	}
}

// Delete removes key if it exists.
func (tx *Tx) Delete(key []byte) {
	if tx.checkKey(key) {
		tx.storageError = cmp.Or(tx.storageError, tx.batch.Delete(key, nil))
	}
}

// DeleteRange removes the keys in [lower, upper). Later scans skip them at once, while they read the old value of each key that Delete has removed.
func (tx *Tx) DeleteRange(lower, upper []byte) {
	if tx.checkKey(lower) && tx.checkKey(upper) {
		tx.storageError = cmp.Or(tx.storageError, tx.batch.DeleteRange(lower, upper, nil))
	}
}

func (tx *Tx) checkKey(key []byte) bool {
	if string(key) < firstKey || string(key) >= endKey {
		tx.keyError = status.Errorf(status.InvalidArgument, "control key is empty or starts with a reserved byte")
	}
	return tx.keyError == nil
}

// Time returns the proposer's wall clock, in UTC. It can go back between commands.
func (tx *Tx) Time() time.Time { return tx.time }

// Index returns the log index of the command.
func (tx *Tx) Index() logpos.Index { return tx.index }

// AfterCommit registers hook, which runs on every replica if the command
// succeeds: after its writes are visible, and before the next command and the
// return of Propose.
func (tx *Tx) AfterCommit(hook func()) { tx.hooks = append(tx.hooks, hook) }

type applyFunction func(tx *Tx, entry commandEntry) commandResult

type commandResult struct {
	response any
	err      error
}

// Command is a registered command.
type Command[Request, Response any] struct {
	group *Group
	name  string
	gate  version.Gate
	// hasTrial is set by WithTrial.
	hasTrial bool
}

// RegisterCommand registers apply under name, which is stored in the log and
// must be unique and at most 255 bytes long. Requests are encoded by transport.AppendEncoded.
//
// apply must be deterministic, also across versions of the program. It rejects a request
// with a *status.Error, which discards its writes. Any other error, such as a value that
// this replica cannot decode, halts the replica: the others may have applied the command.
func RegisterCommand[Request, Response any](g *Group, name string, apply func(tx *Tx, request *Request) (*Response, error)) Command[Request, Response] {
	if g.commands[name] != nil || len(name) > math.MaxUint8 {
		panic(fmt.Sprintf("control command name %q is in use or too long", name))
	}
	g.commands[name] = func(tx *Tx, entry commandEntry) commandResult {
		decode := transport.Decode[Request]
		if entry.version == ungatedEntryVersion {
			decode = transport.DecodeKnownFields[Request]
		}
		request, err := decode(entry.request)
		if err != nil {
			return commandResult{err: fmt.Errorf("decode the request: %w", err)}
		}
		response, err := apply(tx, request)
		return commandResult{response, err}
	}
	return Command[Request, Response]{group: g, name: name}
}

// WithGate returns c as a command whose proposals fail with the error of gate.Check until gate is
// open. Each command after version.Baseline needs one: a replica that lacks a logged command stops its node.
func (c Command[Request, Response]) WithGate(gate version.Gate) Command[Request, Response] {
	c.gate = gate
	return c
}

// Propose commits and applies request, and returns the command's result. If
// this replica does not lead, or loses the leadership meanwhile, the error is
// status.NotLeader. In the second case, and if ctx ends, the command may still commit.
func (c Command[Request, Response]) Propose(ctx context.Context, request *Request) (*Response, error) {
	g := c.group
	g.env.BeginStep(c.name)
	defer g.env.EndStep(c.name)
	current, err := g.getLeadership()
	if err != nil {
		return nil, err
	}
	clusterVersion := g.transport.ClusterVersion()
	if err := c.gate.Check(clusterVersion); err != nil {
		return nil, err
	}
	results := make(chan commandResult, 1)
	g.mutex.Lock()
	g.lastProposalID++
	proposalID := g.lastProposalID
	g.waiters[proposalID] = results
	g.mutex.Unlock()
	defer func() {
		g.mutex.Lock()
		delete(g.waiters, proposalID)
		g.mutex.Unlock()
	}()

	entry := commandEntry{version: entryVersion, proposalID: proposalID, time: g.env.Now(), name: c.name}
	data, err := transport.AppendEncoded(entry.appendHeader(nil), request, clusterVersion)
	if status.Is(err, status.Conflict) {
		return nil, err
	} else if err != nil {
		return nil, status.Errorf(status.InvalidArgument, "encode command %s: %v", c.name, err)
	}
	if c.hasTrial {
		if err := g.tryEntry(data); err != nil {
			return nil, err
		}
	}
	if err := g.Raft().Propose(current.term, data); err != nil {
		return nil, g.addLeaderHint(err)
	}
	select {
	case result := <-results:
		if result.err != nil {
			return nil, result.err
		}
		return result.response.(*Response), nil
	case <-current.ctx.Done():
		return nil, g.newNotLeaderError()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (g *Group) deliverResult(proposalID uint64, result commandResult) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if results := g.waiters[proposalID]; results != nil {
		delete(g.waiters, proposalID)
		results <- result
	}
}

// ListDivergedCommands returns the names of the commands that only the diverged replica holds.
func ListDivergedCommands(divergence *multiraft.DivergenceError) (names []string) {
	for _, entry := range divergence.Entries {
		if entry.Index >= divergence.ConflictIndex {
			command, _ := decodeCommandEntry(entry.Data) // An undecodable command has the empty name.
			names = append(names, command.name)
		}
	}
	return names
}
