package api

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/payments"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// spending says which fields of a request a token with a daily limit may set. Any other is refused, so that a
// new one cannot get round the limit. Before you allow a field, make sure that worstCase still holds with it.
type spending struct {
	allowed string
	// refused is read only by the test that has each field decided on.
	refused string
}

var spendings = map[protoreflect.Name]spending{
	"PayInvoiceRequest":   {"invoice amount_msat fee_limit_msat channel trust_hub", ""},
	"PayOfferRequest":     {"offer amount_msat max_amount_msat quantity note fee_limit_msat channel", ""},
	"KeysendRequest":      {"node_id amount_msat fee_limit_msat channel hints", ""},
	"WithdrawRequest":     {"address amount_sat fee_limit_sat description", "all fee_rate_sat_per_vbyte"}, // The node would pay to bump a low rate.
	"OpenChannelsRequest": {"channels fee_limit_sat", "fee_rate_sat_per_vbyte all"},
	"SpliceInRequest":     {"channel amount_sat fee_limit_sat fee_rate_sat_per_vbyte mode", "all"},
	"SpliceOutRequest":    {"channel amount_sat fee_limit_sat fee_rate_sat_per_vbyte mode address description", "all"},
	"BuyInboundRequest":   {"channel amount_sat fee_limit_sat price_limit_sat token", ""},

	"PayLightningAddressRequest": {"address amount_msat fee_limit_msat channel comment", ""},
}

func (s spending) allows(field protoreflect.Name) bool {
	return slices.Contains(strings.Fields("idempotency_key attempt_token key_owner history "+s.allowed), string(field))
}

// chargeFor returns what a limited token's call is charged under, and the most that it can cost.
func chargeFor(token string, request proto.Message) (id []byte, most ln.Msat, err error) {
	name := request.ProtoReflect().Descriptor().Name()
	for field := range request.ProtoReflect().Range {
		if !spendings[name].allows(field.Name()) {
			return nil, 0, &op.Error{Code: Forbidden, Field: string(field.Name()), Message: "is not for a token with a daily limit"}
		}
	}
	c, err := worstCase(request)
	return chargeID(token, request, c), c.amount + c.feeLimit, err
}

// chargeWithoutLimit is chargeFor for a token that has none. It changes and refuses nothing, and returns no id for a call that has no bound.
func chargeWithoutLimit(token string, request proto.Message) (id []byte, most ln.Msat) {
	c, err := worstCase(proto.Clone(request))
	if err != nil {
		return nil, 0
	}
	return chargeID(token, request, c), c.amount + c.feeLimit
}

func chargeID(token string, request proto.Message, c cost) []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %s %d %s", token, request.ProtoReflect().Descriptor().Name(), c.amount, c.once))
	return sum[:]
}

// cost bounds what a request can spend. The node carries out at most one of the requests that have the same once.
type cost struct {
	once             string
	amount, feeLimit ln.Msat
}

// worstCase also gives a fee limit to a request that would have none.
func worstCase(request proto.Message) (cost, error) {
	switch r := request.(type) {
	case *pb.PayInvoiceRequest:
		inv, err := node.DecodeInvoice(r.Invoice)
		if err != nil {
			return cost{}, err
		}
		return paymentCost(inv.Hash.String(), cmp.Or(int64(inv.Amount), r.AmountMsat), r.FeeLimitMsat), nil
	case *pb.KeysendRequest:
		return paymentCost(r.IdempotencyKey, r.AmountMsat, r.FeeLimitMsat), nil
	case *pb.PayLightningAddressRequest:
		return paymentCost(r.IdempotencyKey, r.AmountMsat, r.FeeLimitMsat), nil
	case *pb.PayOfferRequest:
		_, most, err := offerTerms(r).Check()
		return paymentCost(r.IdempotencyKey, int64(most), r.FeeLimitMsat), err
	case *pb.WithdrawRequest:
		r.FeeLimitSat = chainFeeLimit(r.FeeLimitSat, r.AmountSat)
		return cost{r.IdempotencyKey, inMsat(r.AmountSat), inMsat(r.FeeLimitSat)}, nil
	case *pb.OpenChannelsRequest:
		r.FeeLimitSat = chainFeeLimit(r.FeeLimitSat, capacityOf(r))
		return cost{r.IdempotencyKey, inMsat(capacityOf(r)), inMsat(r.FeeLimitSat)}, nil
	case *pb.BuyInboundRequest:
		return cost{r.IdempotencyKey, inMsat(r.PriceLimitSat), inMsat(chainFeeLimit(r.FeeLimitSat, r.AmountSat))}, nil
	case spliceRequest:
		return cost{r.GetIdempotencyKey(), inMsat(r.GetAmountSat()), inMsat(chainFeeLimit(r.GetFeeLimitSat(), r.GetAmountSat()))}, nil
	}
	return cost{}, op.Errorf(Forbidden, "the call is not for a token with a daily limit")
}

// forbidRoutingFee is for a repeat that is not charged. A keysend whose key has just been pruned would be a new one, and its
// earlier repeat has paid for the amount, but not for any fee.
func forbidRoutingFee(request proto.Message) {
	if r, ok := request.(*pb.KeysendRequest); ok {
		r.FeeLimitMsat = new(int64)
	}
}

// resultOf reads from an answer what its call cost, and its txid or payment hash. A splice's fee is not known until its lock, so its limit counts.
func resultOf(answer any) (spent ln.Msat, reference string) {
	switch a := answer.(type) {
	case interface{ GetPayment() *pb.Payment }:
		p := a.GetPayment()
		return ln.Msat(p.GetAmountMsat() + p.GetFeeMsat()), p.GetPaymentHash()
	case *pb.WithdrawResponse:
		return inMsat(a.AmountSat + a.FeeSat), a.Txid
	case *pb.OpenChannelsResponse:
		return inMsat(a.CapacitySat + a.FeeSat), a.Txid
	case *pb.BumpTransactionResponse:
		return inMsat(a.FeeSat), a.Txid
	case *pb.CancelSpliceResponse:
	case interface{ GetSplice() *pb.Splice }:
		s := a.GetSplice()
		return inMsat(max(s.GetAmountSat(), -s.GetAmountSat()) + s.GetFeeLimitSat()), s.GetTxid()
	case interface{ GetInvoice() *pb.Invoice }:
		return 0, a.GetInvoice().GetPaymentHash()
	}
	return 0, ""
}

// within keeps a caller's number from overflowing a sum, or taking from it. The node then refuses one that was out of range.
func within[A ln.Sat | ln.Msat](amount int64, most A) A { return min(max(A(amount), 0), most) }

func inMsat(sat int64) ln.Msat { return within(sat, ln.MaxMoney).Msat() }

func paymentCost(once string, amount int64, feeLimit *int64) cost {
	sent := within(amount, ln.MaxMoney.Msat())
	if feeLimit == nil {
		return cost{once, sent, payments.DefaultFeeLimit(sent)}
	}
	return cost{once, sent, within(*feeLimit, ln.MaxMoney.Msat())}
}

func chainFeeLimit(given, amount int64) int64 {
	return cmp.Or(given, int64(op.DefaultChainFeeLimit(within(amount, ln.MaxMoney))), 1)
}

func capacityOf(r *pb.OpenChannelsRequest) int64 {
	var sum ln.Sat
	for _, c := range r.Channels {
		sum = min(sum+within(c.CapacitySat, ln.MaxMoney), ln.MaxMoney)
	}
	return int64(sum)
}
