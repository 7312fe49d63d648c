package rig

import (
	"errors"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/fxamacker/cbor/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groups/shard"
	"harborlane.example/spliced/internal/keeper/token"
	"harborlane.example/spliced/internal/keeper/tower"
)

// Tower is a watchtower on the World's chain. It reads each block as that is mined, and answers at once.
type Tower struct {
	// Rows is its disk.
	Rows grouptest.Store
	// Token is what its phones enrol with, from their next start.
	Token string
	// Down has it refuse connections and read no block. Silent has it answer nothing, and Stalled only read no block.
	Down, Silent, Stalled bool
	// Rewrite, if set, may change each Report.
	Rewrite func(*tower.Report)
	// Updates, Events and Broadcast list what it has been sent, has raised and has published.
	Updates   []*tower.Update
	Events    []any
	Broadcast []*wire.MsgTx

	world   *World
	rules   *tower.Tower
	callers []func()
}

// SponsorBudget is that of a Tower's Token.
const SponsorBudget ln.Sat = 200_000

// Tower starts one.
func (w *World) Tower() *Tower {
	t := &Tower{Rows: grouptest.Store{}, world: w}
	t.Token, _ = t.issuer().Issue(token.Terms{Name: "rig", Uses: 100, Budget: SponsorBudget})
	t.Restart()
	w.towers = append(w.towers, t)
	return t
}

func (*Tower) issuer() token.Issuer { return token.Issuer{Secret: curve.Scalar{31: 1}} }

// Restart has it forget all but its Rows.
func (t *Tower) Restart() {
	raise := func(event any) { t.Events = append(t.Events, event) }
	t.rules = tower.Open(tower.Config{Rows: t.Rows, Tokens: t.issuer(), Now: t.world.Now, Raise: raise}, t.world.Chain.Source().Tip())
}

// SetTower takes effect at the node's next start. nil declines one.
func (n *Node) SetTower(t *Tower) {
	if n.Tower, n.shard.Tower, n.shard.ReachTower = t, nil, nil; t != nil {
		n.shard.Tower = &shard.Tower{Caller: t, TowerName: shard.TowerName{Token: t.Token}}
		n.shard.ReachTower = func(shard.TowerName) tower.Caller { return t }
	}
}

// UnnameTower leaves the node's tower out of its settings, as a restore does.
func (n *Node) UnnameTower() { n.shard.Tower = nil }

// Update implements tower.Caller.
func (t *Tower) Update(as curve.Scalar, u *tower.Update, done func(*tower.Report, error), hungUp func()) {
	if t.Down {
		done(nil, errors.New("connection refused"))
	}
	if t.Down || t.Silent {
		return
	}
	u = recoded(t.world, u)
	t.Updates = append(t.Updates, u)
	report, err := t.rules.Update(curve.Public(as), u)
	if err == nil {
		if report = recoded(t.world, report); t.Rewrite != nil {
			t.Rewrite(report)
		}
	}
	done(report, err)
	t.callers = append(t.callers, hungUp)
}

// HangUp ends the connections on which it has answered.
func (t *Tower) HangUp() {
	for _, hungUp := range t.callers {
		hungUp()
	}
	t.callers = nil
}

func recoded[M any](w *World, m *M) *M {
	encoded, err := cbor.Marshal(m)
	decoded := new(M)
	w.Must(err == nil && len(encoded) <= tower.Protocol.MaxMessage && cbor.Unmarshal(encoded, decoded) == nil, "a tower's message can be sent", err)
	return decoded
}

// follow comes after each block.
func (t *Tower) follow() {
	if t.Down || t.Stalled {
		return
	}
	source := t.world.Chain.Source()
	for t.rules.At() != source.Tip() {
		source.Next(t.rules.At(), func(b *chain.Block) { t.rules.Connect(b) })
	}
	for _, tx := range t.rules.Act(source.FeeRate()) {
		t.Broadcast = append(t.Broadcast, tx)
		source.Broadcast(tx, nil)
	}
}
