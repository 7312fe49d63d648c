package node

import (
	"cmp"
	"net"
	"strconv"
	"strings"
	"unicode"

	"github.com/btcsuite/btcd/txscript/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
)

// Limits on requests.
const (
	// MaxKeyBytes is the longest idempotency key.
	MaxKeyBytes = 128
	// MaxAddrs is the most addresses kept for one peer.
	MaxAddrs = 16
	// MaxOpen is the most channels in one funding transaction. Their outputs take under half of the
	// weight that relays.
	MaxOpen = 1000
	// MaxHints is the most routes that one payment may name, and the most hops in each.
	MaxHints = 20
	// MaxFeeRate is 10,000 sat/vB. More is taken for a mistake in the unit.
	MaxFeeRate ln.FeeRate = 2_500_000

	maxAddrBytes = 260
)

func checkKey(key string) error {
	if _, given := op.SplitKey(key); len(given) > MaxKeyBytes {
		return op.BadField("idempotency_key", "is longer than %d bytes", MaxKeyBytes)
	}
	return nil
}

// checkAmount requires an amount from least up to all the money there is.
func checkAmount[A ln.Sat | ln.Msat](field string, amount, least A) error {
	most := A(ln.MaxMoney)
	if _, milli := any(amount).(ln.Msat); milli {
		most *= 1000
	}
	switch {
	case amount < least:
		return op.BadField(field, "must be at least %d", least)
	case amount > most:
		return op.BadField(field, "is more than all the bitcoin there is")
	}
	return nil
}

// settleFeeRate checks a rate, and rounds 1 sat/vB up to the least that relays.
func settleFeeRate(rate *ln.FeeRate, required bool) error {
	if *rate == 0 && !required {
		return nil
	}
	if *rate < ln.SatPerVByte(1) || *rate > MaxFeeRate {
		return op.BadField("fee_rate_sat_per_vbyte", "must be from 1 to %.0f", MaxFeeRate.SatPerVByte())
	}
	*rate = max(*rate, ln.MinFeeRate)
	return nil
}

func (n *Node) checkPeer(field string, id ln.NodeID) error {
	switch {
	case id == ln.NodeID{}:
		return op.BadField(field, "is required")
	case id == n.ID():
		return op.BadField(field, "is this node's own id")
	case !curve.Valid(id):
		return op.BadField(field, "is not a valid public key")
	}
	return nil
}

func checkAddrs(addrs []string) error {
	if len(addrs) == 0 || len(addrs) > MaxAddrs {
		return op.BadField("addresses", "must hold 1 to %d addresses", MaxAddrs)
	}
	for _, addr := range addrs {
		if len(addr) > maxAddrBytes {
			return op.BadField("addresses", "holds an address longer than %d bytes", maxAddrBytes)
		}
		host, port, splitErr := net.SplitHostPort(addr)
		number, portErr := strconv.ParseUint(port, 10, 16)
		odd := strings.ContainsFunc(host, func(r rune) bool { return r <= ' ' || r > unicode.MaxASCII })
		if cmp.Or(splitErr, portErr) != nil || host == "" || number == 0 || odd {
			return op.BadField("addresses", "%q is not HOST:PORT", addr)
		}
	}
	return nil
}

// checkOutput requires an output that relays and that somebody can spend.
func checkOutput(script []byte, amount ln.Sat) error {
	switch txscript.GetScriptClass(script) {
	case txscript.PubKeyHashTy, txscript.ScriptHashTy, txscript.WitnessV0PubKeyHashTy,
		txscript.WitnessV0ScriptHashTy, txscript.WitnessV1TaprootTy:
		return checkAmount("amount_sat", amount, bolt3.DustLimit(script))
	}
	return op.BadField("address", "is not a standard address")
}

func checkHints(hints [][]ln.Hop) error {
	if len(hints) > MaxHints {
		return op.BadField("hints", "holds more than %d routes", MaxHints)
	}
	for _, route := range hints {
		if len(route) == 0 || len(route) > MaxHints {
			return op.BadField("hints", "a route must have 1 to %d hops", MaxHints)
		}
		for _, hop := range route {
			if hop.Policy.BaseFee < 0 || hop.Policy.BaseFee > 1<<32-1 {
				return op.BadField("hints", "a base fee must be from 0 to %d msat", uint32(1<<32-1))
			}
		}
	}
	return nil
}
