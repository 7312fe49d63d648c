package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/upgrade"
)

const (
	// After an upgrade, rewritingGroups groups at a time each rewrite a batch of 64 kB and then rest for rewritePause.
	// That is at most 13 MB a second, or what about 3,000 payments a second write.
	rewritingGroups = 4
	rewritePause    = 20 * time.Millisecond
	upgradePoll     = 200 * time.Millisecond
)

// UpgradeStage is a stage of a rolling upgrade to a new format.
type UpgradeStage string

// The stages, in order.
const (
	NoUpgrade UpgradeStage = ""
	// MixedReleases says that some machines know a newer format than the cluster's, and Unfinalized that all do.
	MixedReleases UpgradeStage = "mixed"
	Unfinalized   UpgradeStage = "unfinalized"
	// Migrating says that the upgrade is finalized, and the groups are rewriting their old rows.
	Migrating UpgradeStage = "migrating"
)

// FinalizeUpgrade commits the cluster to the newest format, after which no earlier release can run in it. It returns
// that format once every group's rows are in it. A repeat only waits.
func (n *Node) FinalizeUpgrade(ctx context.Context) (format.Number, error) {
	final, err := onceReported(ctx, n.finalFormat)
	if err != nil {
		return 0, err
	}
	return final, repeatUntil(ctx, n, group.Control, &upgrade.Finalize{Format: final}, upgradePoll, func(s *upgrade.Status) bool { return !s.Pending })
}

// upgrader completes an upgrade that the control group has committed. It runs on the machine that leads that group.
// A new leader begins again, and the two do no harm side by side, since each group keeps its own place.
type upgrader struct {
	node *Node
	turn sync.Mutex
}

func (u *upgrader) complete(ctx context.Context, final format.Number) {
	u.turn.Lock()
	defer u.turn.Unlock()
	cfg := &u.node.cfg
	if cfg.Host.RaiseFormat(final) != nil {
		return // The machine is stopping, and has said why.
	}
	defer cfg.Host.SetMigrating(0)
	if err := u.rewrite(ctx, final); err == nil {
		cfg.Log.Info("all stored data is in the new format", "format", final)
	} else if !errors.Is(err, context.Canceled) {
		cfg.Log.Error("cannot rewrite the stored data in the new format", "format", final, "error", err)
	}
}

// finalizeStale finalizes a cluster that has turned out to be a stale backup, before the group that found so reads a block or a message.
// The lost state may have been finalized, and left things of the newest format in its peers' channels.
func (u *upgrader) finalizeStale(ctx context.Context) {
	host := u.node.cfg.Host
	if host.Version(host.Self()).Format < format.Newest && host.RaiseFormat(format.Newest) == nil {
		go u.complete(ctx, format.Newest)
	}
}

// rewrite takes the control group last, since its own format stands for that of all.
func (u *upgrader) rewrite(ctx context.Context, final format.Number) error {
	n := u.node
	n.cfg.Host.SetMigrating(len(n.Cluster().Groups))
	if err := repeatUntil(ctx, n, group.Control, &upgrade.Finalize{Format: final}, upgradePoll, func(s *upgrade.Status) bool { return !s.Moving }); err != nil {
		return err
	}
	rewriteGroup := func(ctx context.Context, g group.Index) error {
		return repeatUntil(ctx, n, g, &upgrade.Rewrite{}, rewritePause, func(p *upgrade.Progress) bool { return p.Format >= final })
	}
	shards, shardsCtx := errgroup.WithContext(ctx)
	shards.SetLimit(rewritingGroups)
	var done atomic.Int32
	if err := n.added.enlistPlanned(); err != nil {
		return err
	}
	all := n.shards()
	for _, shard := range all {
		shards.Go(func() error {
			defer func() { n.cfg.Host.SetMigrating(1 + len(all) - int(done.Add(1))) }()
			return rewriteGroup(shardsCtx, shard)
		})
	}
	if err := shards.Wait(); err != nil {
		return err
	}
	return rewriteGroup(ctx, group.Control)
}

// repeatUntil makes a call again and again, with a pause, until its answer is the one wanted or a lasting refusal.
func repeatUntil[A any](ctx context.Context, n *Node, to group.Index, request op.Request, pause time.Duration, wanted func(*A) bool) error {
	for {
		answer, err := call[A](ctx, n, to, request)
		refused, isRefusal := errors.AsType[*op.Error](err)
		switch {
		case isRefusal && refused.Code.Retryable():
		case err != nil || wanted(answer):
			return err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Upgrade says how far a rolling upgrade has got.
func (c *Cluster) Upgrade() UpgradeStage {
	current := c.Machines[c.Self].Version.Format
	var upgraded, others int
	for _, m := range c.Machines {
		switch {
		case m.Reachable && m.Version.Migrating > 0:
			return Migrating
		case !m.Needed(m.Holds):
		case m.Version.Newest > current:
			upgraded++
		default:
			others++
		}
	}
	switch {
	case upgraded == 0:
		return NoUpgrade
	case others > 0:
		return MixedReleases
	}
	return Unfinalized
}
