package machine

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/breach"
	"harborlane.example/spliced/internal/sys/bell"
)

// chainPatience is how long PunishOnce waits for the next block, or for the server to take a penalty.
const chainPatience = 30 * time.Second

var errChainSilent = errors.New("the chain server does not answer")

// PunishOnce is for a hub machine that cannot run. It reads the chain up to the tip, and publishes the penalties and claims that its disk
// allows. It writes nothing. So a machine that fails at every start still punishes cheats, as long as something restarts it.
func (s Setup) PunishOnce(ctx context.Context, log *slog.Logger) {
	if s.Config.Role != config.Hub || ctx.Err() != nil {
		return
	}
	if err := s.punishOnce(ctx, log); err != nil {
		log.Warn("cannot look for revoked commitments", "error", err)
	}
}

func (s Setup) punishOnce(ctx context.Context, log *slog.Logger) error {
	settings := s.Dir.Replica(s.Config, s.seed)
	settings.FS, settings.Log = s.Hardware.Disk, log
	disk, err := replica.OpenStopped(settings)
	if err != nil {
		return err
	}
	defer disk.Close()
	log.Warn("this machine cannot run, so it looks for revoked commitments before it exits")
	if disk.Incomplete != nil {
		log.Error("it goes by the part of its disk that it can read, and may miss some", "error", disk.Incomplete)
	}
	server, err := DialChain(ctx, s.Config, log)
	if err != nil {
		return err
	}
	defer server.Close()

	woken := bell.New()
	source := &countingSource{Source: server, answered: woken.Ring}
	watcher := breach.New(breach.Config{
		Replicas: stoppedReplicas{disk}, Founded: s.Config.Shards, Chain: source, Ring: s.seed.Ring(s.Config.Consensus()), Curve: curve.NewBatch(),
		Wake: woken.Ring, Meter: new(breach.Meter), Log: log,
	})
	watcher.Step(time.Now().Add(-breach.Grace)) // No leader is coming.
	for watcher.Step(time.Now()); !watcher.CaughtUp() || source.unanswered.Load() > 0; watcher.Step(time.Now()) {
		select {
		case <-woken:
		case <-time.After(chainPatience):
			return errChainSilent
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// countingSource knows whether the server has answered each broadcast.
type countingSource struct {
	chain.Source
	unanswered atomic.Int64
	answered   func()
}

func (s *countingSource) Broadcast(tx *wire.MsgTx, _ func(error)) {
	s.unanswered.Add(1)
	s.Source.Broadcast(tx, func(error) {
		s.unanswered.Add(-1)
		s.answered()
	})
}

// stoppedReplicas implements breach.Replicas.
type stoppedReplicas struct{ disk *replica.Stopped }

func (r stoppedReplicas) Shards() (shards []group.Index) {
	for _, id := range r.disk.Groups {
		if id.Index != group.Control {
			shards = append(shards, id.Index)
		}
	}
	return shards
}

func (stoppedReplicas) HasLeader(group.Index) bool { return false }

func (r stoppedReplicas) Read(shard group.Index, read func(breach.Rows, uint64)) {
	r.disk.ReadReplica(replica.GroupID{Index: shard}, func(rows *store.Pinned, last uint64) { read(rows, last) })
}
