package onchain_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
)

// revoke returns the payee's commitments on each funding, with an HTLC each way, after revoking them.
// The payments end by failing.
func (w *town) revoke() []op.Commitment {
	in, _ := w.hold(stake)
	out := w.payee.Hold(w.payer, (stake / 2).Msat())
	w.Run()
	old := w.payee.Commitments()
	in.Cancel()
	out.Cancel()
	w.Run()
	require.Zero(w.t, w.payee.View().HTLCs)
	return old
}

// punished checks that the hub takes every output of the payee's revoked commitment but the anchors.
func (w *town) punished(tx *wire.MsgTx) {
	w.t.Helper()
	w.punishedWith(tx, 2)
}

func (w *town) punishedWith(tx *wire.MsgTx, htlcs int) {
	w.t.Helper()
	w.Mine(5)
	v := w.payee.Far.View()
	require.Equal(w.t, op.ChannelClosed, v.Status)
	require.Equal(w.t, tx.TxHash(), v.ClosingTx)
	require.Contains(w.t, v.CloseReason, "revoked")
	owned := map[wire.OutPoint]bool{}
	for _, coin := range w.hub.Wallet().Coins {
		owned[coin.OutPoint] = true
	}
	taken := 0
	for i := range tx.TxOut {
		for _, r := range w.Chain.Spenders(wire.OutPoint{Hash: tx.TxHash(), Index: uint32(i)}) {
			if r.Height != 0 && owned[wire.OutPoint{Hash: r.ID}] {
				taken++
			}
		}
	}
	require.Len(w.t, tx.TxOut, 4+htlcs)
	require.Equal(w.t, 2+htlcs, taken, "two balances and the HTLCs")
}

func TestHazard37RevokedCommitmentOnEachKindOfFunding(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		on, depth int
		forfeit   ln.Sat
	}{
		"the funding, with a candidate open": {0, 0, rig.Half},
		"a candidate in the same block":      {1, 0, rig.Half + spliced},
		"a candidate before its lock":        {1, 2, rig.Half + spliced},
		"a locked splice":                    {1, 3, rig.Half + spliced},
		"a splice whose past is pruned":      {1, 110, rig.Half + spliced},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t)
			w.revoke()
			splice := w.spliceIn(op.SpliceAuto)
			cheat := w.revoke()[c.on].Tx
			w.Mine(c.depth)
			w.hub.Crash()
			if c.on == 1 && c.depth == 0 {
				require.NoError(t, w.Chain.Force(splice))
			}
			w.force(cheat)
			w.punished(cheat)
			w.Heal()
			w.balance(gains{hub: c.forfeit, payee: -c.forfeit})
		})
	}
}

func TestHazard37CheatersHTLCTransactionIsPunishedToo(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p, _ := w.hold(stake)
	w.payee.Wire.Cut()
	p.Settle()
	w.Run()
	old := w.payee.Backup()
	w.Heal()
	p.Succeeds()

	// The payee goes on from the old disk while the hub is away.
	w.hub.Stop()
	w.payer.Wire.Cut()
	w.payee.Restore(old)
	w.forceClose(w.payee)
	w.Mine(50)
	require.Equal(t, rig.Half+stake, w.payee.View().Recovering)
	w.Heal()
	w.balance(gains{hub: rig.Half + stake, payer: -stake, payee: -rig.Half})
}

func TestHazard40RevokedCommitmentOnARetiredFunding(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	cheat := w.revoke()[0].Tx
	w.payee.Request(-900_000, op.SpliceAuto)
	w.settle()
	w.Mine(8)
	require.Equal(t, op.SpliceLocked, w.payee.Splice().Status)
	w.payee.Pay(w.payer, 1000).Succeeds()

	require.NoError(t, w.Chain.Reorg(w.Now(), 8, cheat))
	w.punished(cheat)
	require.Contains(t, w.hub.Log.String(), `level=ERROR msg="a reorg has undone`)
}

func TestHazard40PeersLockAloneRetiresNothing(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	cheat := w.revoke()[0].Tx
	w.spliceIn(op.SpliceAuto)
	w.hub.Unsync()
	w.Mine(3)
	require.True(t, w.payee.Far.View().Candidates[0].LockReceived)
	require.NoError(t, w.Chain.Reorg(w.Now(), 3, cheat))
	w.hub.See()
	w.punished(cheat)
}

func TestDeepReorgStopsPaymentsUntilTheFundingIsBack(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	old := w.payee.View().Funding
	w.spliceIn(op.SpliceAuto)
	w.Mine(4)
	w.Chain.Hold(old)
	require.NoError(t, w.Chain.Reorg(w.Now(), 4))
	w.hub.Crash()
	w.Heal()
	for _, e := range []*rig.End{w.payee, w.payee.Far} {
		require.Contains(t, e.View().Alarm, "reorg")
		require.Contains(t, e.Log.String(), "a reorg has undone")
		e.Pay(e.Far, 1000).Fails(op.Unavailable)
	}
	w.Chain.Release(old)
	w.Mine(1)
	require.Empty(t, w.payee.View().Alarm)
	w.payer.Pay(w.payee, stake.Msat()).Succeeds()
}

func TestDeepReorgLeavesTheLastCommitmentOnTheOldFunding(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	old := w.payee.View().Funding
	splice := w.spliceIn(op.SpliceAuto)
	w.Mine(4)
	// The hub's coin goes elsewhere, so the splice can never come back.
	rival := w.spendOwn(w.hub, splice.TxIn[0].PreviousOutPoint)
	require.NoError(t, w.Chain.Reorg(w.Now(), 4, rival))
	w.Run()
	w.forceClose(w.payee)
	w.balance(gains{})
	require.Equal(t, old, w.closedBy(w.payee).TxIn[0].PreviousOutPoint)
}

func TestHistoryIsPrunedInSmallRecords(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	shard := w.payee.Shard()
	pay := func(n int) {
		for range n { // one at a time, so that each has a row
			w.payee.Far.Pay(w.payee, 400_000)
			w.Run()
		}
	}
	pay(700)
	w.spliceIn(op.SpliceAuto)
	pay(7)
	w.Mine(3 + 99)
	require.Len(t, shard.Keys("H"), 707)

	w.Mine(1)
	require.Len(t, shard.Keys("H"), 707-512)
	w.payee.Crash()
	w.Heal()
	w.Advance(time.Second)
	// The last one left the commitment that was current at the roll call, so it counts as in it.
	require.LessOrEqual(t, len(shard.Keys("H")), 8)
	require.GreaterOrEqual(t, len(shard.Keys("H")), 7)
	require.Len(t, shard.Keys("D"), 1, "only the receipts are left to prune")

	rig.Ask[op.Channel](w.payee.Node, &op.Close{Channel: w.payee.Alias})
	w.Advance(time.Second)
	w.Mine(505)
	w.Advance(time.Second)
	require.Empty(t, shard.Keys("H"))
	w.Mine(channel.ReceiptLife + 1 - 505)
	w.Advance(time.Second)
	require.Empty(t, shard.Keys("D"))
	w.balance(gains{hub: -707 * 400, payee: 707 * 400})
}

func TestEveryHTLCOfARowOfHistoryIsPunished(t *testing.T) {
	t.Parallel()
	const eachWay = 6
	w := newTown(t)
	var held []*rig.Payment
	for range eachWay {
		in, _ := w.hold(stake / 8)
		held = append(held, in, w.payee.Hold(w.payer, (stake/16).Msat()))
		w.Mine(7) // so that the expiries differ
	}
	cheat := w.payee.Commitments()[0].Tx
	for _, p := range held {
		p.Cancel()
	}
	w.Run()
	require.Zero(t, w.payee.View().HTLCs)
	shard, size := w.payee.Far.Shard(), 0
	rows := shard.Keys(string(binary.BigEndian.AppendUint64([]byte("H"), uint64(w.payee.Far.Alias))))
	for _, key := range rows {
		size += len(shard.Committed(key))
	}
	require.Less(t, len(rows), eachWay)
	require.Less(t, size, 2*eachWay*22, "20 bytes each, and little else")

	w.hub.Crash()
	w.force(cheat)
	w.punishedWith(cheat, 2*eachWay)
}

func TestReorgsThatMineARevokedCommitmentAgainRaiseNoPenaltyOnItsHTLCs(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	cheat := w.revoke()[0].Tx
	index := slices.IndexFunc(cheat.TxOut, func(out *wire.TxOut) bool { return ln.Sat(out.Value) == stake })
	penalties := func() int { return len(w.Chain.Spenders(wire.OutPoint{Hash: cheat.TxHash(), Index: uint32(index)})) }
	w.force(cheat)
	require.Equal(t, 1, penalties())
	for range 5 {
		require.NoError(t, w.Chain.Reorg(w.Now(), 1, cheat))
		w.hub.See()
		w.Advance(time.Second)
	}
	require.Equal(t, 1, penalties(), "no block could have held the first")
	w.punished(cheat)
}
