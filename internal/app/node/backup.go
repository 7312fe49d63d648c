package node

import (
	"context"
	"io"
	"net"

	"harborlane.example/spliced/internal/backup"
	"harborlane.example/spliced/internal/cluster/mesh"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/groups/move"
)

// Backup writes a backup file of the whole node, which goes on serving.
func (n *Node) Backup(ctx context.Context, out io.Writer) error { return n.backedUp().Write(ctx, out) }

// serveBackups gives this machine's groups to a backup that another is taking.
func (n *Node) serveBackups(running context.Context) {
	n.cfg.Host.Side(mesh.Backup).Handle(func(conn net.Conn) { n.backedUp().Serve(running, conn) })
}

func (n *Node) backedUp() backup.Node {
	return backup.Node{
		Host: n.cfg.Host, Tenant: n.cfg.Tenant, Ring: n.ring,
		Header: backup.Header{Network: n.cfg.Params.Name, Hub: n.cfg.Coordinator, Shards: n.cfg.Shards},
		Switching: func(rows *store.Pinned) bool {
			_, steady := move.Steady(rows)
			return !steady
		},
		Confirm: n.Ready,
	}
}
