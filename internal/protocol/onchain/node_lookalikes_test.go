package onchain_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/lab/rig"
)

// flood mines a stranger's transactions in the shape of commitments, with more outputs than a shard keeps.
func (w *town) flood() {
	anyone := []byte{txscript.OP_TRUE}
	for range 8 {
		coins, err := w.Chain.Fund(wire.NewTxOut(1_000_000, bolt3.ScriptOutput(anyone)))
		require.NoError(w.t, err)
		w.Mine(1)
		tx := &wire.MsgTx{Version: 2, TxIn: []*wire.TxIn{{PreviousOutPoint: coins[0], Sequence: 0x80 << 24, Witness: wire.TxWitness{anyone}}}, LockTime: 0x20 << 24}
		for i := range uint32(900) {
			tx.AddTxOut(wire.NewTxOut(331, bolt3.ScriptOutput(binary.BigEndian.AppendUint32(nil, i))))
		}
		w.force(tx)
	}
}

// mostStrays returns how many commitments the shard with the most has stored.
func mostStrays(n *rig.Node) (most int) {
	for _, g := range n.Groups {
		most = max(most, len(g.Keys(keyspace.StrayCommitments)))
	}
	return most
}

func newLoneTown(t *testing.T) *town {
	t.Parallel()
	return newTownWith(t, rig.Options{Alone: true}, rig.Options{})
}

func TestAStrangersLookalikesDoNotFillASoundHub(t *testing.T) {
	w := newLoneTown(t)
	w.flood()
	w.flood()
	require.Positive(t, mostStrays(w.hub))
	require.LessOrEqual(t, mostStrays(w.hub), 5)
}

// A real directory has an imprint from its first start on.
func TestAHubsFirstStartIsNoReasonToKeepAllLookalikes(t *testing.T) {
	w := newLoneTown(t)
	w.hub.RestoreCopy(make(rig.Disk, len(w.hub.Groups)))
	w.flood()
	require.Positive(t, mostStrays(w.hub))
	require.LessOrEqual(t, mostStrays(w.hub), 5)
}

// Only the payee's backup shows that the hub's own commitment is its own.
func TestALostChannelsCloseIsFoundAmongLookalikes(t *testing.T) {
	for name, scene := range map[string]struct {
		restore func(*rig.Node, rig.Disk)
		away    int
	}{
		"a restore that the hub notices": {restore: (*rig.Node).RestoreCopy},
		"one that it does not":           {restore: (*rig.Node).Restore},
		"a peer that is away for long":   {restore: (*rig.Node).RestoreCopy, away: 4100},
	} {
		t.Run(name, func(t *testing.T) {
			w := newLoneTown(t)
			w.flood()
			old := w.hub.Backup()
			younger := w.Open(w.hub, rig.Capacity/4, 0, w.payee.Node)[0]
			w.Advance(time.Minute)
			w.payee.Wire.Cut()
			w.forceClose(younger)
			w.Mine(1)
			w.hub.Stop()
			w.flood()
			scene.restore(w.hub, old)
			w.Mine(1 + scene.away)
			if scene.away > 0 {
				require.LessOrEqual(t, mostStrays(w.hub), 5, "the bound has come back")
			}
			require.Empty(t, recovered(w.hub))
			w.Heal()
			w.Advance(time.Minute)
			require.Len(t, recovered(w.hub), 1)
		})
	}
}

// Its server may have pruned the block, so the close must outlast the flood in the index itself.
func TestLookalikesNeitherFillARestoredHubNorPushOutItsOwnClose(t *testing.T) {
	w := newLoneTown(t)
	old := w.hub.Backup()
	younger := w.Open(w.hub, rig.Capacity/4, 0, w.payee.Node)[0]
	w.Advance(time.Minute)
	w.payee.Wire.Cut()
	w.forceClose(younger)
	w.Mine(1)
	closing := younger.View().ClosingTx
	w.hub.RestoreCopy(old)
	for range 5 {
		w.flood()
	}
	require.Less(t, mostStrays(w.hub), 30, "of 41")
	for _, g := range w.hub.Groups[1:] {
		require.NotNil(t, g.Env().Get(append([]byte(keyspace.StrayCommitments), closing[:]...)))
	}
	w.Heal()
	w.Advance(time.Minute)
	require.Len(t, recovered(w.hub), 1)
}

func TestLookalikesNeitherFillAHubFromItsSeedNorPushOutItsOwnClose(t *testing.T) {
	for name, minedLate := range map[string]bool{"mined before the restore": false, "mined after it": true} {
		t.Run(name, func(t *testing.T) {
			w := newLoneTown(t)
			w.Advance(time.Minute)
			w.payee.Wire.Cut()
			w.payer.Wire.Cut()
			if !minedLate {
				w.forceClose(w.payee.Far)
				w.Mine(1)
			}
			closing := w.payee.Far.Commitments()[0].Tx
			w.hub.RestoreSeed(1)
			w.Mine(1)
			if minedLate {
				w.force(closing)
			}
			for range 5 {
				w.flood()
			}
			w.hub.Crash()
			require.Less(t, mostStrays(w.hub), 30, "of 41")
			w.payee.Wire.Connect()
			w.Advance(time.Minute)
			require.Len(t, recovered(w.hub), 1)
		})
	}
}
