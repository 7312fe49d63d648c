package shard

import (
	"context"
	"log/slog"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/control"
	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/onchain"
	"harborlane.example/spliced/internal/router"
)

// overheard is the event that answers a channel's Peek.
type overheard struct {
	channel ln.ShortID
	txs     []*wire.MsgTx
}

// actOnClose acts on the events of a channel that is closing on chain.
func (s *shard) actOnClose(e *entry, event any) {
	switch ev := event.(type) {
	case *channel.Broadcast:
		// A deposed leader's commitment may have been revoked since.
		s.env.Fence()
		source, log, alias := s.Chain, s.Log, e.Alias
		s.env.After(func() {
			for _, tx := range ev.Txs {
				source.Broadcast(tx, func(err error) {
					if err != nil { // usual, since some of them exclude each other
						log.Debug("closing transaction refused", "channel", alias, "txid", tx.TxHash(), "error", err)
					}
				})
			}
		})
	case *channel.Tell:
		if conn := e.remote.conn; conn != nil && conn.Init.Has(lnwire.Settlements) {
			conn.Out = append(conn.Out, ev.Message)
		}
	case *router.Unclaimable:
		s.router.Withdraw(ev)
	case *channel.Peek:
		env, alias := s.env, e.Alias
		s.Chain.Mempool(ev.Outputs, func(txs []*wire.MsgTx) { env.Post(&overheard{alias, txs}) })
	case *channel.Lost:
		s.box.Send(group.Control, &control.Forget{TxIDs: ev.TxIDs})
	case *channel.Spent:
		// Only the peer can close it now, and the start of a connection is where it is asked to.
		if ev.Kind == onchain.Lost && e.remote.conn != nil {
			s.hangUp(e.remote)
		}
		level := slog.LevelInfo
		if ev.Kind >= onchain.Revoked {
			level = slog.LevelError
		}
		// Through the gate, because to a deposed leader its successor's splices look like this too.
		log, facts := s.Log, []any{"channel", e.Alias, "peer", e.Peer, "by", ev.Kind.String(), "txid", ev.TxID}
		s.env.After(func() { log.Log(context.Background(), level, "channel closed on chain", facts...) })
	}
}

// checkReorg raises the alarm if a block displaces more than the node's promises allow for.
func (s *shard) checkReorg(b *chain.Block) {
	if depth := chain.Depth(b.Height, s.shared.Height); depth >= chain.FinalDepth {
		s.Log.Error("a reorg has undone blocks that were taken as final; check the channels' alarms", "depth", depth, "from_height", b.Height)
	}
}
