package api

import (
	"encoding/hex"
	"strings"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// text makes a peer's bytes fit a protobuf string. One bad byte would fail a whole listing.
func text(s string) string { return strings.ToValidUTF8(s, "\ufffd") }

func txid(id chainhash.Hash) string { return ifKnown(id) }

// ifKnown shows the zero id as nothing.
func ifKnown[ID interface {
	comparable
	String() string
}](id ID) string {
	var zero ID
	if id == zero {
		return ""
	}
	return id.String()
}

func timestamp(t time.Time) *timestamppb.Timestamp {
	if t.IsZero() {
		return nil
	}
	return timestamppb.New(t)
}

// enumPrefix is what the names of all of an enum's values begin with.
func enumPrefix(e protoreflect.Enum) string {
	return strings.TrimSuffix(string(e.Descriptor().Values().ByNumber(0).Name()), "UNSPECIFIED")
}

// status finds the enum value that is named after a status of package op.
func status[E interface {
	~int32
	protoreflect.Enum
}, S ~string](name S) (value E) {
	full := protoreflect.Name(enumPrefix(value) + strings.ToUpper(string(name)))
	if found := value.Descriptor().Values().ByName(full); found != nil {
		return E(found.Number())
	}
	return value
}

// StatusName is the short form of an enum value: "force_closing" for CHANNEL_STATUS_FORCE_CLOSING.
func StatusName(e protoreflect.Enum) string {
	value := e.Descriptor().Values().ByNumber(e.Number())
	if value == nil {
		return "unknown"
	}
	return strings.ToLower(strings.TrimPrefix(string(value.Name()), enumPrefix(e)))
}

func each[A, B any](items []A, view func(*A) B) []B {
	views := make([]B, len(items))
	for i := range items {
		views[i] = view(&items[i])
	}
	return views
}

func policyView(p ln.Policy) *pb.Policy {
	return &pb.Policy{BaseFeeMsat: int64(p.BaseFee), FeePpm: p.FeePPM, ExpiryDeltaBlocks: uint32(p.ExpiryDelta)}
}

func walletView(w *op.Wallet, incoming []chain.Incoming) *pb.WalletBalance {
	var unconfirmed ln.Sat
	for _, d := range incoming {
		unconfirmed += d.Amount
	}
	return &pb.WalletBalance{
		SpendableSat: int64(w.Spendable), PendingSat: int64(w.Pending), ReservedSat: int64(w.Reserved), AnchorReserveSat: int64(w.AnchorReserve),
		IncomingSat: int64(unconfirmed), SwapInWaitingSat: int64(w.SwapInWaiting), SwapInReason: text(w.SwapInReason),
	}
}

func coinView(c *op.Coin) *pb.Coin {
	return &pb.Coin{
		Outpoint: c.OutPoint.String(), AmountSat: int64(c.Amount),
		Confirmations: int32(c.Confirmations), ReservedBy: text(c.ReservedBy),
	}
}

func peerView(p *op.Peer) *pb.Peer {
	return &pb.Peer{
		NodeId: p.ID.String(), Addresses: each(p.Addrs, func(a *string) string { return text(*a) }),
		Connected: p.Connected, Channels: int32(p.Channels), Routing: p.Routing, RiskSat: int64(p.Risk),
	}
}

func channelView(c *op.Channel) *pb.Channel {
	view := &pb.Channel{
		Alias: c.Alias.String(), ChannelId: ifKnown(c.ID), NodeId: ifKnown(c.Peer),
		Status: status[pb.ChannelStatus](c.Status), Opener: c.Opener, Online: c.Online, Paused: c.Paused,
		FundingOutpoint: c.Funding.String(), CapacitySat: int64(c.Capacity),
		LocalMsat: int64(c.Local), RemoteMsat: int64(c.Remote), InFlightMsat: int64(c.InFlight),
		SpendableMsat: int64(c.Spendable), ReceivableMsat: int64(c.Receivable), PendingSat: int64(c.Pending),
		Htlcs: int32(c.HTLCs), LocalCommitmentNumber: c.LocalNumber, RemoteCommitmentNumber: c.RemoteNumber,
		CommitmentFeeRateSatPerVbyte: c.CommitFeeRate.SatPerVByte(), Candidates: each(c.Candidates, candidateView),
		ClosingTxid: txid(c.ClosingTx), CloseReason: text(c.CloseReason), RecoveringSat: int64(c.Recovering), Alarm: text(c.Alarm),
		NextSettlementAt: timestamp(c.NextSettlement), Needed: c.Needed, QueuedSat: int64(c.Queued),
		Unconfirmed: c.Unconfirmed, OwedMsat: int64(c.Owed), Routing: routingView(c.Routing), Activity: activityView(&c.Activity),
		Guard: status[pb.GuardStatus](c.Guard), ReserveSat: int64(c.Reserve),
	}
	if c.Hint.Channel != 0 {
		view.Hint = hintView(&c.Hint)
	}
	if c.Trampoline != (ln.Policy{}) {
		view.TrampolinePrice = policyView(c.Trampoline)
	}
	return view
}

func hintView(h *ln.Hop) *pb.Hint {
	return &pb.Hint{NodeId: h.Node.String(), Alias: h.Channel.String(), Policy: policyView(h.Policy)}
}

func candidateView(c *op.Candidate) *pb.Candidate {
	return &pb.Candidate{
		FundingOutpoint: c.Funding.String(), CapacitySat: int64(c.Capacity),
		LocalChangeSat: int64(c.LocalDelta), RemoteChangeSat: int64(c.RemoteDelta), SettlementId: c.Settlement,
		Signed: c.Signed, Confirmations: int32(c.Confirmations),
		LockSent: c.LockSent, LockReceived: c.LockReceived, Dead: c.Dead, Abandoned: c.Abandoned,
	}
}

func invoiceView(i *op.Invoice) *pb.Invoice {
	opening, fallback := i.OpeningFee, ln.Msat(0)
	if i.Fallback && i.FeeKept == 0 {
		opening, fallback = 0, i.OpeningFee
	} else if i.Fallback {
		opening = i.FeeKept
	}
	return &pb.Invoice{
		Text: i.Text, PaymentHash: i.Hash.String(), Status: status[pb.InvoiceStatus](i.Status),
		AmountMsat: int64(i.Amount), ReceivedMsat: int64(i.Received), ReversedMsat: int64(i.Reversed), Description: text(i.Description),
		Keysend: i.Keysend, CreatedAt: timestamp(i.Created), ExpiresAt: timestamp(i.Expires), OpeningFeeMsat: int64(opening),
		FallbackFeeMsat: int64(fallback), IdempotencyKey: keyView(i.Key), KeyOwner: keyOwnerView(i.Key), ExternalId: text(i.ExternalID), PaidAt: timestamp(i.Paid),
		PreimageRevealed: i.Revealed,
	}
}

func paymentView(p *op.Payment) *pb.Payment {
	view := &pb.Payment{
		IdempotencyKey: keyView(p.Key), KeyOwner: keyOwnerView(p.Key), PaymentHash: p.Hash.String(), NodeId: p.Payee.String(),
		Status: status[pb.PaymentStatus](p.Status), AmountMsat: int64(p.Amount), FeeMsat: int64(p.Fee),
		Failure: errorMessage(p.Failure), Attempts: int32(p.Attempts), CreatedAt: timestamp(p.Created),
	}
	if p.Status == op.PaymentSucceeded {
		view.Preimage, view.Parts = hex.EncodeToString(p.Preimage[:]), int32(max(1, p.Parts))
		view.DeliveredMsat = int64(p.Amount - p.Undelivered)
	}
	return view
}

func spliceView(s *op.Splice) *pb.Splice {
	return &pb.Splice{
		IdempotencyKey: keyView(s.Key), KeyOwner: keyOwnerView(s.Key), Channel: s.Channel.String(), Status: status[pb.SpliceStatus](s.Status),
		AmountSat: int64(s.Amount), FeeLimitSat: int64(s.FeeLimit), FeeSat: int64(s.Fee), Txid: txid(s.TxID),
		Reason: text(s.Reason), CreatedAt: timestamp(s.Created), InboundSat: int64(s.Inbound),
	}
}

func spliceRequestView(c *op.Channel) *pb.SpliceRequest {
	s := c.PeerSplice
	return &pb.SpliceRequest{
		Channel: c.Alias.String(), NodeId: c.Peer.String(), Online: c.Online, Status: status[pb.SpliceStatus](s.Status),
		AmountSat: int64(s.Amount), FeeLimitSat: int64(s.FeeLimit), ReceivedAt: timestamp(s.Received),
		SettlementId: s.Settlement, LeftOut: text(s.LeftOut), Missed: int32(s.Missed), InboundSat: int64(s.Inbound),
	}
}

// settlementSummary leaves out the members, of which a listing would have hundreds per row.
func settlementSummary(s *op.Settlement) *pb.Settlement {
	return &pb.Settlement{
		SettlementId: s.ID, Status: status[pb.SettlementStatus](s.Status), FeeRateSatPerVbyte: s.FeeRate.SatPerVByte(),
		Called: int32(len(s.Members)), Transactions: each(s.Released, settlementTxView),
		ConfirmedTxid: txid(s.Confirmed), Confirmations: int32(s.Confirmations), FeeBudgetSat: int64(s.FeeBudget),
		Reason: text(s.Reason), CreatedAt: timestamp(s.Created),
	}
}

func settlementView(s *op.Settlement) *pb.Settlement {
	view := settlementSummary(s)
	view.Members = each(s.Members, func(m *op.Member) *pb.Member {
		return &pb.Member{Channel: m.Channel.String(), NodeId: m.Peer.String(), LeftOut: text(m.LeftOut)}
	})
	return view
}

func settlementTxView(t *op.SettlementTx) *pb.SettlementTransaction {
	return &pb.SettlementTransaction{
		Txid: t.TxID.String(), Members: int32(t.Members), FeeRateSatPerVbyte: t.FeeRate.SatPerVByte(),
		FeeSat: int64(t.Fee), WeightWu: int64(t.Weight), ReleasedAt: timestamp(t.At),
		ChildTxid: txid(t.Child), ChildFeeSat: int64(t.ChildFee), HubFeeSat: int64(t.HubFee),
	}
}
