package tower_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/bolt3/bolt3test"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groups/shard"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/protocol/wallet"
)

const (
	// delay is short, so that few blocks are mined. The tower's branch opens at late.
	delay, late = 80, 60
	stake       = ln.Sat(300_000)
	// fees is the most that a few sweeps cost in a calm market.
	fees = ln.Sat(5000)
)

// scene is a hub, a phone with no coin, and that phone's tower.
type scene struct {
	*rig.World
	t          *testing.T
	tower      *rig.Tower
	hub, phone *rig.End
}

func newScene(t *testing.T, hub, phone rig.Options) *scene {
	bolt3test.NeedsFixed(t)
	t.Parallel()
	s := &scene{World: rig.New(t, 1), t: t}
	s.tower = s.Tower()
	hub.Hub, hub.AnchorReserve, phone.Tower = true, 500_000, s.tower
	if phone.Deadlines.Punish == 0 {
		phone.Deadlines = shard.Deadlines{Punish: delay}
	}
	opener := s.Node("hub", hub)
	s.Fund([]*rig.Node{opener}, 2*rig.Capacity, rig.Coin, rig.Coin, rig.Coin)
	s.hub = s.Open(opener, rig.Capacity, rig.Half.Msat(), s.Node("phone", phone))[0]
	s.phone = s.hub.Far
	s.Advance(time.Second)
	return s
}

func plainScene(t *testing.T) *scene { return newScene(t, rig.Options{}, rig.Options{}) }

func (s *scene) height() int32 { return s.Chain.Tip().Height }

// payPhone lets the payment leave the commitments, and the tower hear of it.
func (s *scene) payPhone(amount ln.Sat) {
	p := s.hub.Pay(s.phone, amount.Msat())
	var wait time.Duration
	switch {
	case amount <= 100_000, s.tower.Down:
	case s.tower.Silent:
		wait = 2 * time.Second
	default:
		wait = 100 * time.Millisecond // The upload of its claims may have to follow another.
	}
	s.Advance(wait)
	p.Succeeds()
	s.Advance(3*time.Second - wait)
}

func (s *scene) switchOff() {
	s.phone.Wire.Cut()
	s.phone.Stop()
}

// cheat has the hub go back to an old disk, and close from there as its own code would. It returns the mined commitment.
func (s *scene) cheat(old rig.Disk) (commitment *wire.MsgTx, minedAt int32) {
	s.hub.Restore(old)
	return s.forceClose(s.hub)
}

func (s *scene) forceClose(e *rig.End) (commitment *wire.MsgTx, minedAt int32) {
	s.Run()
	funding := e.View().Funding
	rig.Ask[op.Channel](e.Node, &op.Close{Channel: e.Alias, Force: true, AcceptRisk: true})
	s.Run()
	s.Mine(1)
	return s.spender(funding), s.height()
}

// spender returns the mined transaction that spends an output, or nil.
func (s *scene) spender(at wire.OutPoint) *wire.MsgTx {
	for _, r := range s.Chain.Spenders(at) {
		if r.Height > 0 {
			return r.Tx
		}
	}
	return nil
}

// outputOf finds an output by its value.
func (s *scene) outputOf(tx *wire.MsgTx, amount ln.Sat) wire.OutPoint {
	for i, out := range tx.TxOut {
		if ln.Sat(out.Value) == amount {
			return wire.OutPoint{Hash: tx.TxHash(), Index: uint32(i)}
		}
	}
	require.FailNow(s.t, "no output has that value", amount)
	return wire.OutPoint{}
}

func (s *scene) payout() []byte {
	return bolt3.KeyOutput(curve.Public(s.phone.Ring.Wallet(wallet.TowerPayout.Change, wallet.TowerPayout.Index)))
}

// rescued adds up what the tower's mined transactions have paid to the phone's wallet.
func (s *scene) rescued() (sum ln.Sat) {
	payout, counted := s.payout(), map[wire.OutPoint]bool{}
	for _, tx := range s.tower.Broadcast {
		at := tx.TxIn[0].PreviousOutPoint
		if mined := s.spender(at); mined != nil && mined.TxHash() == tx.TxHash() && !counted[at] && bytes.Equal(tx.TxOut[0].PkScript, payout) {
			sum, counted[at] = sum+ln.Sat(tx.TxOut[0].Value), true
		}
	}
	return sum
}

// about allows for the fees of the commitment and of some sweeps.
func (s *scene) about(want, got ln.Sat) {
	s.t.Helper()
	require.LessOrEqual(s.t, got, want)
	require.GreaterOrEqual(s.t, got, want-2*fees)
}

// phoneOwns starts the phone, and returns what its wallet has once it has claimed all that it can.
func (s *scene) phoneOwns() (sum ln.Sat) {
	s.phone.Restart()
	s.Advance(10 * time.Second)
	s.Mine(10)
	for _, coin := range s.phone.Wallet().Coins {
		sum += coin.Amount
	}
	s.requireReconciled()
	return sum
}

// requireReconciled exports the phone's books, in which nothing that the tower has rescued may count as lost.
func (s *scene) requireReconciled() {
	summary, err := books.Export(bookkeeper{s}, func(e *ledger.Entry) error {
		require.NotEqual(s.t, ledger.Loss, e.Kind)
		return nil
	})
	require.NoError(s.t, err)
	require.True(s.t, summary.Reconciled(), "%+v", summary)
}

func (s *scene) requireGuard(want op.GuardStatus) {
	s.t.Helper()
	require.Equal(s.t, want, s.phone.View().Guard)
}

func eventsOf[E any](t *rig.Tower) (events []*E) {
	for _, event := range t.Events {
		if e, ok := event.(*E); ok {
			events = append(events, e)
		}
	}
	return events
}

// bookkeeper is a books.Node of one shard.
type bookkeeper struct{ *scene }

func (s bookkeeper) Ask(to group.Index, request op.Request) (any, error) {
	call := s.phone.Groups[to].Call(request)
	s.Run()
	return call.Answer, nil
}

func (s bookkeeper) AskShards(request op.Request) ([]any, error) {
	answer, err := s.Ask(group.Shard(0), request)
	return []any{answer}, err
}
