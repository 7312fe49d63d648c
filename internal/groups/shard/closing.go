package shard

import (
	"context"
	"log/slog"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// overheard is the event that answers a channel's Peek.
type overheard struct {
	channel ln.ShortID
	txs     []*wire.MsgTx
}

func (s *shard) broadcastClose(alias ln.ShortID, txs []*wire.MsgTx) {
	// A deposed leader's commitment may have been revoked since.
	s.env.Fence()
	source, log := s.Chain, s.Log
	commitments := map[chainhash.Hash]*wire.MsgTx{}
	for _, tx := range txs {
		var about any = tx.TxIn
		if commitment := commitmentBehind(tx, commitments); commitment != nil {
			about, commitments[tx.TxHash()] = commitment, commitment
		}
		s.env.Emit(about, func() {
			source.Broadcast(tx, func(err error) {
				if err != nil { // usual, since some of them exclude each other
					log.Debug("closing transaction refused", "channel", alias, "txid", tx.TxHash(), "error", err)
				}
			})
		})
	}
}

// commitmentBehind returns tx if it is a commitment, or the one that it must not overtake. A claim on a mined close has none.
func commitmentBehind(tx *wire.MsgTx, earlier map[chainhash.Hash]*wire.MsgTx) *wire.MsgTx {
	if _, isCommitment := bolt3.ObscuredNumber(tx); isCommitment {
		return tx
	}
	for _, in := range tx.TxIn {
		if commitment := earlier[in.PreviousOutPoint.Hash]; commitment != nil {
			return commitment
		}
	}
	return nil
}

func (s *shard) fundingSpent(e *entry, ev *events.Spent) {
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
	s.env.Emit(group.Free{}, func() { log.Log(context.Background(), level, "channel closed on chain", facts...) })
}

// checkReorg raises the alarm if a block displaces more than the node's promises allow for.
func (s *shard) checkReorg(b *chain.Block) {
	switch depth := chain.Depth(b.Height, s.shared.Height); {
	case b.Replay:
		s.Log.Warn("reading blocks again, for transactions that the Electrum servers may have left out", "depth", depth, "from_height", b.Height)
	case depth >= chain.FinalDepth:
		s.Log.Error("a reorg has undone blocks that were taken as final; check the channels' alarms", "depth", depth, "from_height", b.Height)
	}
}
