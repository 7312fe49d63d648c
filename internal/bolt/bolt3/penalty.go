package bolt3

import (
	"bytes"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/crypto/hashes"
)

// A miner can take a witness that no node would relay, so these read a selector as the script does.

// PunishesHTLC reports whether a witness whose script is an HTLC's takes the revocation branch.
func PunishesHTLC(w wire.TxWitness) bool {
	const revocationKeyHash = 3
	hash := hashes.Hash160(Selector(w))
	return bytes.HasPrefix(WitnessScript(w)[revocationKeyHash:], hash[:])
}

// PunishesDelayed is the same for a DelayedScript. Any form of zero, negative zero too, takes the owner's branch.
func PunishesDelayed(w wire.TxWitness) bool {
	const negativeZero = 0x80
	rest := bytes.TrimLeft(Selector(w), "\x00")
	return len(rest) > 1 || len(rest) == 1 && rest[0] != negativeZero
}

// IsPenalty reports whether the spend of any output of a commitment, or of its second stage, takes a revocation branch.
func IsPenalty(w wire.TxWitness) bool {
	if _, isHTLC := ReadHTLCScript(WitnessScript(w)); isHTLC {
		return PunishesHTLC(w)
	}
	return len(w) > 2 && PunishesDelayed(w) // An anchor or a to_remote output has no selector.
}
