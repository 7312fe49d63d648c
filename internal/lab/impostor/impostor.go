// Package impostor has the moves of a peer that opens a channel with no money, and names any outpoint as its funding.
package impostor

import (
	"math"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
)

var fundingSecret = curve.Scalar{31: 7}

// FundingKey is the one that a proposal must have for Created.
func FundingKey() curve.Point { return curve.Public(fundingSecret) }

// Proposal returns one that a node with the default settings accepts.
func Proposal(chain chainhash.Hash, id ln.ChannelID, rate ln.FeeRate) *lnwire.OpenChannel {
	key := func(n byte) curve.Point { return curve.Public(curve.Scalar{30: 1, 31: n}) }
	return &lnwire.OpenChannel{
		On: lnwire.On{ID: id}, Chain: chain, Funding: 1_000_000, FeeRate: rate,
		ChannelTerms: lnwire.ChannelTerms{
			DustLimit: 354, MaxInFlight: math.MaxUint64, Reserve: 10_000, HTLCMinimum: 1, ToSelfDelay: 144, MaxAcceptedHTLCs: 30,
			UpfrontShutdown: &[]byte{}, ChannelType: new(lnwire.AnchorChannel()),
		},
		ChannelKeys: lnwire.ChannelKeys{
			FundingKey: FundingKey(), RevocationBasepoint: key(1), PaymentBasepoint: key(2), DelayedBasepoint: key(3), HTLCBasepoint: key(4), FirstPoint: key(5),
		},
	}
}

// Created signs the accepter's first commitment on an outpoint. The proposal must have no push.
func Created(open *lnwire.OpenChannel, accept *lnwire.AcceptChannel, at wire.OutPoint) *lnwire.FundingCreated {
	party := func(k lnwire.ChannelKeys, dust ln.Sat, delay uint16) *bolt3.Party {
		return &bolt3.Party{DustLimit: dust, Delay: delay, Basepoints: bolt3.Basepoints{
			Revocation: k.RevocationBasepoint, Payment: k.PaymentBasepoint, Delayed: k.DelayedBasepoint, HTLC: k.HTLCBasepoint,
		}}
	}
	b := curve.NewBatch()
	sigs := bolt3.NewTemplate(b, bolt3.Spec{
		Owner: party(accept.ChannelKeys, accept.DustLimit, open.ToSelfDelay), Other: party(open.ChannelKeys, open.DustLimit, accept.ToSelfDelay),
		Point: accept.FirstPoint, FeeRate: open.FeeRate,
	}).Sign(b, []bolt3.Funding{{
		OutPoint: at, Capacity: open.Funding, OwnerKey: accept.FundingKey, OtherKey: open.FundingKey, ToOther: open.Funding.Msat(),
	}}, []curve.Scalar{fundingSecret}, fundingSecret)
	return &lnwire.FundingCreated{On: open.On, TxID: at.Hash, Index: uint16(at.Index), Signature: sigs[0].Commit}
}
