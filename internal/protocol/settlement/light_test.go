package settlement_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// queuedLight is queued for two light phones.
func queuedLight(t *testing.T, hub rig.Options) *harbor {
	hub.Hub = true
	h := &harbor{World: rig.New(t, 1)}
	h.hub = h.Node("hub", hub)
	phones := []*rig.Node{h.Node("phone0", rig.Options{Light: true}), h.Node("phone1", rig.Options{Light: true})}
	h.Fund([]*rig.Node{h.hub}, 3*rig.Capacity, rig.Coin, rig.Coin)
	h.Fund(phones, rig.Coin, rig.Coin)
	for _, e := range h.Open(h.hub, rig.Capacity, half, phones...) {
		h.phones = append(h.phones, e.Far)
	}
	h.Advance(time.Hour)
	h.request(h.phones...)
	return h
}

func TestALightPhoneJoinsASettlementAndItsBump(t *testing.T) {
	t.Parallel()
	for _, features := range []lnwire.Features{lnwire.Offered(), lnwire.Offered().Without(lnwire.GivesDraftScripts)} {
		h := queuedLight(t, rig.Options{Features: features})
		h.settle(brief)
		var scripts [][]byte
		for _, input := range h.lastInputs() {
			if features.Has(lnwire.GivesDraftScripts) {
				scripts = append(scripts, h.Chain.Output(input).Script)
			}
		}
		rig.Equal(h.World, "the hub's hints", h.phones[0].Hints, scripts)
		h.bump(2*market, brief)
		h.released(2, 2)
		h.Mine(3)
		h.locked(h.phones...)
		rig.Equal(h.World, "replays", h.phones[0].Replays+h.phones[1].Replays, 0)
	}
}

func TestALightPhoneThatMissesTheScriptsJoinsLater(t *testing.T) {
	t.Parallel()
	h := queuedLight(t, rig.Options{})
	h.phones[0].Out.HoldAt(lnwire.TypeAskDraftScripts)
	h.settle(brief)
	h.phones[0].Wire.Cut()
	h.Heal()
	h.Mine(3)
	h.settle(brief)
	h.Mine(3)
	h.locked(h.phones[0])
}

func TestALightPhoneCallsACandidateDeadOnlyForASpendThatItSees(t *testing.T) {
	t.Parallel()
	h := queuedLight(t, rig.Options{})
	told, away := h.phones[0], h.phones[1]
	h.settle(brief)
	told.Far.Out.Inject(&lnwire.CandidateDead{On: lnwire.On{ID: told.View().ID}, TxID: told.Splice().TxID})
	h.Run()
	rig.Equal(h.World, "deaths that it has announced on its hub's word", len(rig.Sent[*lnwire.CandidateDead](told.Out)), 0)

	away.Wire.Cut()
	h.takeCoin(h.lastInputs()[0])
	h.Mine(3)
	h.waiting(told)
	rig.Equal(h.World, "the other's status", away.Splice().Status, op.SplicePending)
	h.Mine(36)
	h.Must(away.View().Candidates[0].Dead, "it has looked for itself")
	h.Heal()
	h.waiting(away)
}

func TestAServerClosesNoChannelByShowingADeadCandidate(t *testing.T) {
	t.Parallel()
	h := queuedLight(t, rig.Options{})
	p := h.phones[0]
	h.settle(brief)
	dead, _ := h.Chain.Lookup(p.Splice().TxID)
	h.takeCoin(h.lastInputs()[0])
	h.Mine(3)
	h.waiting(p)
	p.ShownUnmined = []*wire.MsgTx{dead.Tx}
	p.SetAlone(true)
	p.Crash()
	h.Heal()
	rig.Equal(h.World, "the channel", p.View().Status, op.ChannelOpen)
	p.Pay(p.Far, some).Succeeds()
}
