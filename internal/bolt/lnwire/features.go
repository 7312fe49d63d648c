package lnwire

import (
	"slices"
)

// Feature is a pair of BOLT 9 bits, named by the even one, which means "required".
type Feature uint16

// The features that we know.
const (
	DataLossProtect Feature = 0
	GossipQueries   Feature = 6
	VarOnion        Feature = 8
	GossipQueriesEx Feature = 10
	StaticRemoteKey Feature = 12
	PaymentSecret   Feature = 14
	BasicMPP        Feature = 16
	LargeChannels   Feature = 18
	Anchors         Feature = 22
	RouteBlinding   Feature = 24
	AnySegwit       Feature = 26
	Quiesce         Feature = 34
	OnionMessages   Feature = 38
	ProvideStorage  Feature = 42
	ChannelType     Feature = 44
	ScidAlias       Feature = 46
	ZeroConf        Feature = 50
	Keysend         Feature = 54
	Splice          Feature = 62
	// Settlements is our extension: shared splice transactions, short onions, and redirection to a shard's leader.
	Settlements Feature = 300
	// SharedFee has the other side make up what an opener lacks for a commitment that relays.
	SharedFee Feature = 310
	// Resets lets one channel be re-established without the connection's ending.
	Resets Feature = 312
	// Lingering lets the receiver of a preimage, too, wait for the next payment before it signs.
	Lingering Feature = 314
	// Allowances lets each end limit the outputs that the other adds to a commitment, as the market moves.
	Allowances Feature = 316
	// Withdrawals lets the end that has signed no input of a splice abort it, and replace it, after the other has.
	Withdrawals Feature = 318
	// ClaimWindow keeps an HTLC from timing out until its commitment has been mined for a day.
	ClaimWindow Feature = 320
	// FixedKeys gives every commitment the same keys, revokes it by a hash, and allows bonded HTLCs. It needs ClaimWindow.
	FixedKeys Feature = 330
	// LocalOnions lets a payment between two peers of one node go without an onion layer for that node.
	LocalOnions Feature = 340
	// BatchedPayouts lets a member add 16 outputs to a settlement.
	BatchedPayouts Feature = 324
	// GivesDraftScripts says that the node, as a hub, answers ask_draft_scripts.
	GivesDraftScripts Feature = 350
	// Metered says that the node pays for its traffic, so that its peer seldom asks for its height.
	Metered Feature = 352
	// SpliceOnArrival lets a hub deliver a payment that a channel has no room for as the push of a splice.
	SpliceOnArrival Feature = 360
	// TowerKeys lets a commitment have a late penalty branch for the other side's watchtower. It needs FixedKeys.
	TowerKeys Feature = 370
	// DelayedRefunds lets a hub's peer take a payment of its own back with no second stage. It needs FixedKeys.
	DelayedRefunds Feature = 386
	// StandingOrders says that the node, as a hub, takes orders that last, and prices a payment when that finds no room.
	StandingOrders Feature = 392
	// QueuedPushes lets a push wait for its channel's funding or earlier splices, and has its debt note renewed after each.
	QueuedPushes Feature = 394
	// JoinedPushes says that the node takes several payments in the push of one splice.
	JoinedPushes Feature = 406
	// SmallReserve makes the buyer's reserve in a channel that a hub funds for it the dust limit. It needs FixedKeys.
	SmallReserve Feature = 396
	// PreimageNotices says that the node takes a preimage from preimage_notice, ahead of update_fulfill_htlc.
	PreimageNotices Feature = 378
	// BlindedRelays says that the node, as a trampoline, pays to blinded paths.
	BlindedRelays Feature = 398
	// LocalRelays says that the node, as a trampoline, takes its instructions without an onion layer.
	LocalRelays Feature = 404
	// MessageRouting says that the node, as a hub, answers ask_message_routes.
	MessageRouting Feature = 400
	// PrepaidClaims is our extension for an end with no coin: HTLC transactions and commitments that pay their own fee.
	PrepaidClaims Feature = 302
	// SupportsLSPS marks another implementation that answers bLIP 50. Our hubs are known by their init.
	SupportsLSPS Feature = 728
	// LNDLeases is offered by lnd alone, and so marks it.
	LNDLeases Feature = 2022
)

// Features is a big-endian bit field. Its methods never modify it.
type Features []byte

// Offered returns what we put in init.
func Offered() Features {
	return Features(nil).
		Require(DataLossProtect, VarOnion, StaticRemoteKey, PaymentSecret, ChannelType).
		Offer(BasicMPP, LargeChannels, Anchors, AnySegwit, Quiesce, ProvideStorage, ScidAlias, ZeroConf, Keysend, Splice, Settlements, PrepaidClaims, SharedFee, Resets, Lingering, Allowances, Withdrawals, ClaimWindow, BatchedPayouts, FixedKeys, LocalOnions, GivesDraftScripts, SpliceOnArrival, QueuedPushes, SmallReserve).
		Offer(TowerKeys, DelayedRefunds, StandingOrders, PreimageNotices, BlindedRelays, RouteBlinding, LocalRelays, OnionMessages, MessageRouting, JoinedPushes)
}

// AnchorChannel returns the channel_type that we use. Add ScidAlias to it with Require.
func AnchorChannel() Features { return Features(nil).Require(StaticRemoteKey, Anchors) }

// Bit reports whether one bit is set.
func (f Features) Bit(bit int) bool {
	i := len(f) - 1 - bit/8
	return i >= 0 && f[i]>>(bit%8)&1 == 1
}

// Has reports whether either bit of the pair is set.
func (f Features) Has(feature Feature) bool { return f.Bit(int(feature)) || f.Bit(int(feature)+1) }

// Require returns a copy with the even bits set.
func (f Features) Require(features ...Feature) Features { return f.with(features, 0) }

// Offer returns a copy with the odd bits set.
func (f Features) Offer(features ...Feature) Features { return f.with(features, 1) }

func (f Features) with(features []Feature, odd int) Features {
	size := len(f)
	for _, feature := range features {
		size = max(size, (int(feature)+odd)/8+1)
	}
	with := make(Features, size)
	copy(with[size-len(f):], f)
	for _, feature := range features {
		bit := int(feature) + odd
		with[size-1-bit/8] |= 1 << (bit % 8)
	}
	return with
}

// Without returns a copy with both bits of a pair cleared.
func (f Features) Without(feature Feature) Features {
	f = slices.Clone(f)
	if i := len(f) - 1 - int(feature)/8; i >= 0 {
		f[i] &^= 3 << (feature % 8)
	}
	return f
}

// Equal ignores leading zero bytes.
func (f Features) Equal(other Features) bool { return slices.Equal(f.trimmed(), other.trimmed()) }

// Minimal reports whether f has no leading zero byte, as announcements must not.
func (f Features) Minimal() bool { return len(f) == 0 || f[0] != 0 }

func (f Features) trimmed() Features {
	for len(f) > 0 && f[0] == 0 {
		f = f[1:]
	}
	return f
}

// Unsupported returns the lowest feature that f requires and known lacks.
func (f Features) Unsupported(known Features) (bit int, found bool) {
	for bit := 0; bit < 8*len(f); bit += 2 {
		if f.Bit(bit) && !known.Bit(bit) && !known.Bit(bit+1) {
			return bit, true
		}
	}
	return 0, false
}

// Standard returns a copy without our extensions, which have the bits from 300 to 499.
func (f Features) Standard() Features {
	for feature := Settlements; feature < Settlements+200; feature += 2 {
		if f.Has(feature) {
			f = f.Without(feature)
		}
	}
	return f.trimmed()
}

// Standard returns a copy without our extensions.
func (m *Init) Standard() *Init {
	return &Init{GlobalFeatures: m.GlobalFeatures.Standard(), Features: m.Features.Standard(), Networks: m.Networks}
}

// maxFeatureBytes covers every Feature that we know.
const maxFeatureBytes = int(LNDLeases)/8 + 1

// Known returns a copy with only what a connection needs to remember, whose size the sender cannot choose.
func (m *Init) Known() *Init {
	known := func(f Features) Features { return slices.Clone(f[max(0, len(f)-maxFeatureBytes):]) }
	kept := *m
	kept.GlobalFeatures, kept.Features = known(m.GlobalFeatures), known(m.Features)
	kept.Networks, kept.RemoteAddr, kept.Extra = nil, nil, nil
	return &kept
}
