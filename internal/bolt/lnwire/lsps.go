package lnwire

import "harborlane.example/spliced/internal/base/ln"

// LSPS carries one JSON-RPC object of bLIP 50.
type LSPS struct {
	JSON []byte
	Extension
}

// Type implements Message.
func (*LSPS) Type() Type { return TypeLSPS }

func (m *LSPS) layout(c *Coder) { c.Rest(&m.JSON) }

// extraFeeRecord is bLIP 25's: what the sender of an HTLC has kept of the amount in its onion.
const extraFeeRecord = 65537

func codeExtraFee(c *Coder, fee *ln.Msat) {
	if c.Record(extraFeeRecord, *fee != 0) {
		c.Msat("extra_fee", fee)
	}
}
