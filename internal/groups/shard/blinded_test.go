package shard_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/payments"
)

// blindedScene has one phone pay another along a blinded path that begins at their hub.
type blindedScene struct {
	*rig.World
	hub          *rig.Node
	payer, payee *rig.End
	// hop is what the path tells the hub.
	hop      onion.HopData
	preimage ln.Preimage
	pathID   []byte
	// left is how long the invoice still lasts.
	left time.Duration
}

func newBlindedScene(t *testing.T) *blindedScene {
	w, hub, phones := rig.Star(t, 4, 2, rig.Options{})
	s := &blindedScene{World: w, hub: hub, payer: phones[0], payee: phones[1], preimage: ln.Preimage{1}, pathID: []byte("secret"), left: time.Hour}
	hint := s.payee.Hint()
	s.hop = onion.HopData{Channel: &hint.Channel, Relay: &hint.Policy}
	s.payee.Call(&op.AddInvoice{Hash: s.preimage.Hash(), Preimage: &s.preimage, Secret: onion.PathSecret(s.pathID), Amount: some})
	w.Run()
	return s
}

func (s *blindedScene) pay() {
	hops := []onion.Hop{{Node: s.hub.ID, Payload: s.hop.Encode()}, {Node: s.payee.ID, Payload: (&onion.HopData{PathID: s.pathID}).Encode()}}
	path, err := onion.Blind(curve.NewBatch(), curve.Scalar{7}, hops)
	require.NoError(s.T, err)
	terms := *s.hop.Relay
	terms.ExpiryDelta += 200
	paths := payments.FitSlack([]ln.PaymentPath{{Path: path, Policy: terms, MinHTLC: 1, MaxHTLC: some}}, s.left)
	s.payer.Call(&op.Pay{Key: "k", Hash: s.preimage.Hash(), Amount: some, Paths: paths})
	s.Run()
}

func (s *blindedScene) failover() {
	s.hub.Crash()
	s.Heal()
	s.Run()
}

func TestTheHubForwardsInABlindedPath(t *testing.T) {
	for name, run := range map[string]func(*blindedScene){
		"by channel": (*blindedScene).pay,
		"by node id": func(s *blindedScene) {
			s.hop.Channel, s.hop.Next = nil, &s.payee.ID
			s.pay()
		},
		"with the onion recalled after a failover": func(s *blindedScene) {
			s.payee.Far.Out.HoldAt(lnwire.TypeUpdateAddHTLC)
			s.pay()
			s.failover()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBlindedScene(t)
			run(s)
			s.Advance(time.Second)
			require.NotNil(t, rig.Last[*lnwire.UpdateAddHTLC](s.payee.Far.Out).PathKey)
			s.payee.Owns(half + some)
		})
	}
}

func TestEveryFailureInABlindedPathLooksTheSame(t *testing.T) {
	for name, run := range map[string]func(*blindedScene){
		"the payee refuses": func(s *blindedScene) {
			s.pathID = []byte("another")
			s.pay()
			require.EqualValues(s.T, onion.InvalidBlinding, rig.Last[*lnwire.UpdateFailMalformedHTLC](s.payee.Out).Code)
		},
		"the payee refuses across a failover": func(s *blindedScene) {
			s.pathID = []byte("another")
			s.payee.Out.HoldAt(lnwire.TypeUpdateFailMalformedHTLC)
			s.pay()
			s.failover()
		},
		"the payee is away": func(s *blindedScene) {
			s.payee.Wire.Cut()
			s.pay()
		},
		"the channel is unknown": func(s *blindedScene) {
			*s.hop.Channel++
			s.pay()
		},
		"the node is unknown": func(s *blindedScene) {
			s.hop.Channel, s.hop.Next = nil, new(curve.Public(curve.Scalar{9}))
			s.pay()
		},
		"the fee is too low": func(s *blindedScene) {
			s.hop.Relay.BaseFee, s.hop.Relay.FeePPM = 0, 0
			s.pay()
		},
		"the expiry delta is too small": func(s *blindedScene) {
			s.hop.Relay.ExpiryDelta = 40
			s.pay()
		},
		"the path has expired": func(s *blindedScene) {
			s.hop.Constraints = &onion.Constraints{MaxExpiry: 1}
			s.pay()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBlindedScene(t)
			var sent []byte
			rig.Edit(s.payer.Out, func(m *lnwire.UpdateAddHTLC) { sent = m.Onion })
			run(s)
			s.Advance(time.Minute)

			hash := s.preimage.Hash()
			layer, _ := onion.Peel(curve.NewBatch(), s.hub.Ring.NodeKey(), sent, hash[:])
			hop, failure, err := onion.Unwrap([]onion.Secret{layer.Secret}, rig.Last[*lnwire.UpdateFailHTLC](s.payer.Far.Out).Reason)
			require.NoError(t, err)
			require.Zero(t, hop)
			require.Equal(t, onion.Failure{Code: onion.InvalidBlinding, OnionHash: sha256.Sum256(sent)}, failure)
			s.payee.Owns(half)
		})
	}
}

func TestAnIntroductionNodeDelaysItsFailure(t *testing.T) {
	s := newBlindedScene(t)
	s.hop.Constraints = &onion.Constraints{MaxExpiry: 1}
	failures := 0
	rig.Edit(s.payer.Far.Out, func(*lnwire.UpdateFailHTLC) { failures++ })
	s.pay()
	require.Zero(t, failures)
	s.Advance(time.Second)
	require.Positive(t, failures)
}

func TestAPayerAddsNoMoreBlocksThanABlindedInvoiceHasTimeFor(t *testing.T) {
	for left, blocks := range map[time.Duration]uint32{time.Minute: 0, 15 * time.Minute: 1, 55 * time.Minute: 5, 24 * time.Hour: 6} {
		s := newBlindedScene(t)
		s.left = left
		s.hop.Constraints = &onion.Constraints{MaxExpiry: uint32(s.Chain.Tip().Height) + uint32(s.hop.Relay.ExpiryDelta) + 200 + blocks}
		s.pay()
		s.payee.Owns(half + some)
		require.Equal(t, s.hop.Constraints.MaxExpiry, rig.Last[*lnwire.UpdateAddHTLC](s.payer.Out).Expiry)
	}
}

func TestAPathThatNamesANodeMayHaveTheTermsOfAnyChannelToIt(t *testing.T) {
	for dear := range 2 {
		s := newBlindedScene(t)
		ends := []*rig.End{s.payee, s.Open(s.hub, rig.Capacity, 0, s.payee.Node)[0].Far}
		rig.Ask[op.Channel](s.hub, &op.SetPolicy{Channel: ends[dear].Far.Alias, FeePPM: new(uint32(9000))})
		s.Advance(htlc.HintGrace + time.Minute)
		s.hop.Channel, s.hop.Next = nil, &s.payee.ID
		s.pay()
		require.Equal(t, op.InvoicePaid, rig.Ask[op.Invoice](s.payee.Node, &op.GetInvoice{Hash: s.preimage.Hash()}).Status)
	}
}

func TestAWalletDoesNotShowThatAPathHasGuessedItsID(t *testing.T) {
	s := newBlindedScene(t)
	first := onion.HopData{Next: &s.hub.ID, Relay: &ln.Policy{}}
	path, err := onion.Blind(curve.NewBatch(), curve.Scalar{7}, []onion.Hop{
		{Node: s.payer.ID, Payload: first.Encode()}, {Node: s.hub.ID, Payload: s.hop.Encode()}, {Node: s.payee.ID, Payload: (&onion.HopData{PathID: s.pathID}).Encode()},
	})
	require.NoError(t, err)
	terms := *s.hop.Relay
	terms.ExpiryDelta += 200
	s.payer.Call(&op.Pay{Key: "k", Hash: s.preimage.Hash(), Amount: some, Paths: []ln.PaymentPath{{Path: path, Policy: terms, MinHTLC: 1, MaxHTLC: some}}})
	s.Advance(time.Second)
	require.Empty(t, rig.Sent[*lnwire.UpdateAddHTLC](s.payee.Far.Out))
}

func TestASecondHubIsATrampolineOnlyIfTheFirstsChannelCannotCarryAPathsPayment(t *testing.T) {
	for _, online := range []bool{true, false} {
		s := newBlindedScene(t)
		second := s.Node("second", rig.Options{Hub: true, Trampoline: ln.Policy{BaseFee: 2000, ExpiryDelta: 576}})
		s.Fund([]*rig.Node{second}, rig.Coin)
		detour := s.Open(second, rig.Capacity, half, s.payer.Node)[0].Far
		s.pathID = []byte("another")
		if !online {
			s.payer.Wire.Cut()
		}
		s.pay()
		s.Advance(time.Minute)
		require.Equal(t, online, len(rig.Sent[*lnwire.UpdateAddHTLC](detour.Out)) == 0)
	}
}
