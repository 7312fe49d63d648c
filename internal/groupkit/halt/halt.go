// Package halt stops a group whose disk is stale from beginning anything, until the operator orders the recovery.
//
// Such a group has forgotten the idempotency keys since its backup, so it would take the repeat of a finished
// call for a new one. It still follows the chain, and answers from what it has.
package halt

import (
	"bytes"
	"encoding/binary"
	"log/slog"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
)

func init() {
	keyspace.Declare(keyspace.Overrulings, keyspace.Bytes("a uvarint"))
	keyspace.Declare(keyspace.RecoveryHistory, new(recovery.History))
	keyspace.DeclareMerger(keyspace.RecoveryHistory, keyspace.SameHistory)
	keyspace.DeclareMerger(keyspace.RecoveryEpoch, keyspace.SameHistory)
	keyspace.Declare(keyspace.RecoveryProcess, keyspace.Bytes("a uvarint"))
	keyspace.DeclareMerger(keyspace.RecoveryProcess, func(_, _ []byte) ([]byte, error) { return []byte{0}, nil }) // which no process has
}

// Gate keeps one group's Trust.
type Gate struct {
	*recovery.Trust
	store group.Env
	log   *slog.Logger
	// halted may be nil.
	halted func()
}

// Open comes first in the start of a group. halted, which may be nil, is called before a group that starts halted goes on, and once a proof has halted one.
func Open(env group.Env, disk recovery.Disk, halted func(), log *slog.Logger) Gate {
	var stored recovery.History
	if data := env.Get([]byte(keyspace.RecoveryHistory)); data != nil {
		stored = *codec.Stored[recovery.History](data)
	}
	g := Gate{recovery.Assess(recovery.Evidence{Disk: disk, Overrides: env.Overrides(), Rollbacks: env.Rollbacks()}, stored), env, log, halted}
	if g.RolledBack {
		g.save()
	}
	if g.Halted {
		log.Error("the data directory is a stale backup, so its channels are frozen and nothing new is begun; see `spliced recover --help`", "group", env.Self())
		g.tell()
	}
	return g
}

func (g Gate) tell() {
	if g.halted != nil {
		g.halted()
	}
}

func (g Gate) save() { g.store.Put([]byte(keyspace.RecoveryHistory), codec.Marshal(&g.History)) }

// Obey takes a proof, and reports whether it has halted the group. The group must then do what it does at a start on a stale disk.
func (g Gate) Obey(p recovery.Proof) bool {
	if !g.Trust.Obey(p) {
		return false
	}
	g.save()
	self := g.store.Self()
	g.store.After(func() { // A leader that has been deposed unawares sees such proofs too, but commits nothing.
		g.log.Error("a peer or the chain has proved the data directory stale, so nothing new is begun; see `spliced recover --help`", "group", self)
		g.tell()
	})
	return true
}

// Lift carries out the operator's order.
func (g Gate) Lift() {
	if g.Halted {
		g.Halted = false
		g.save()
	}
}

var errHalted = op.Errorf(op.OutcomeUnknown,
	"the node runs on a stale backup, and may have carried out this request in the records that it lacks; it begins nothing until `spliced recover`")

// Check returns the refusal of a request, or nil. begun reports whether a keyed one would be answered from the records.
func (g Gate) Check(request any, begun func(request any) bool) *op.Error {
	if !g.Halted || op.EffectOf(request) != op.Spends {
		return nil
	}
	if keyed, ok := request.(*op.Keyed); ok {
		request = keyed.Request
	}
	if begun(request) {
		return nil
	}
	return errHalted
}

// EnterEpoch reports whether what waits in the store may be from before a loss. A cluster's first leader
// of an epoch deals with all of that, so a later one finds only what has come since.
// The same holds for a lone hub's first shard in a process.
func (g Gate) EnterEpoch() (old bool) {
	if g.Alone {
		return g.Process == 0 || g.enter(keyspace.RecoveryProcess, g.Process)
	}
	return g.MayHaveLostRecords() && g.enter(keyspace.RecoveryEpoch, g.Epoch())
}

// enter stores a number, and reports whether it is new.
func (g Gate) enter(key string, number uint64) bool {
	value := binary.AppendUvarint(nil, number)
	if bytes.Equal(g.store.Get([]byte(key)), value) {
		return false
	}
	g.store.Put([]byte(key), value)
	return true
}
