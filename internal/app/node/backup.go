package node

import (
	"context"
	"io"
	"net"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/cluster/backup"
	"harborlane.example/spliced/internal/cluster/mesh"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/move"
)

// Backup writes a backup file of the whole node, which goes on serving.
func (n *Node) Backup(ctx context.Context, out io.Writer) error {
	began := op.Unix(time.Now())
	if err := n.backedUp().Write(ctx, out); err != nil {
		return err
	}
	n.lastBackup.Store(uint32(began))
	return nil
}

// LastBackup is when the last whole backup that this process has written began, or zero.
func (n *Node) LastBackup() op.UnixTime { return op.UnixTime(n.lastBackup.Load()) }

// serveBackups gives this machine's groups to a backup that another is taking.
func (n *Node) serveBackups(running context.Context) {
	n.cfg.Host.Side(mesh.Backup).Handle(func(conn net.Conn) { n.backedUp().Serve(running, conn) })
}

func (n *Node) backedUp() backup.Node {
	return backup.Node{
		Host: n.cfg.Host, Tenant: n.cfg.Tenant, Ring: n.ring,
		Header:    backup.Header{Network: n.cfg.Params.Name, Hub: n.cfg.Coordinator, Shards: n.cfg.Shards},
		Switching: switching,
		Confirm: func(ctx context.Context) ([]group.Index, error) {
			err := n.Ready(ctx) // It also brings the map up to date.
			needed := append(n.shards(), group.Control)
			for _, owner := range n.slots().Ranges() {
				needed = append(needed, owner)
			}
			return needed, err
		},
	}
}

// switching is also true while a group is being founded, since that names machines which a restored hub may not have.
func switching(rows *store.Pinned) bool {
	var plan move.Plan
	if stored := rows.Get([]byte(keyspace.MovePlan)); stored != nil {
		codec.StoredIn(stored, &plan)
	}
	for _, m := range plan.Moves {
		if m.Phase == move.Founding {
			return true
		}
	}
	_, steady := move.Steady(rows)
	return !steady
}
