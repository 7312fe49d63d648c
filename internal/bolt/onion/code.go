package onion

import "fmt"

// Code is a failure_code.
type Code uint16

const (
	flagBadOnion  Code = 0x8000
	flagPermanent Code = 0x4000
	flagNode      Code = 0x2000
	flagUpdate    Code = 0x1000
)

// The codes of BOLT 4.
const (
	TemporaryNodeFailure    = flagNode | 2
	PermanentNodeFailure    = flagPermanent | flagNode | 2
	NodeFeatureMissing      = flagPermanent | flagNode | 3
	InvalidVersion          = flagBadOnion | flagPermanent | 4
	InvalidHMAC             = flagBadOnion | flagPermanent | 5
	InvalidKey              = flagBadOnion | flagPermanent | 6
	TemporaryChannelFailure = flagUpdate | 7
	PermanentChannelFailure = flagPermanent | 8
	ChannelFeatureMissing   = flagPermanent | 9
	UnknownNextPeer         = flagPermanent | 10
	AmountBelowMinimum      = flagUpdate | 11
	FeeInsufficient         = flagUpdate | 12
	IncorrectExpiry         = flagUpdate | 13
	ExpiryTooSoon           = flagUpdate | 14
	IncorrectDetails        = flagPermanent | 15
	FinalIncorrectExpiry    = Code(18)
	FinalIncorrectAmount    = Code(19)
	ChannelDisabled         = flagUpdate | 20
	ExpiryTooFar            = Code(21)
	InvalidPayload          = flagPermanent | 22
	MPPTimeout              = Code(23)
	InvalidBlinding         = flagBadOnion | flagPermanent | 24
)

// The codes of the trampoline proposal.
const (
	TemporaryTrampolineFailure = flagNode | 25
	TrampolineFeeOrExpiry      = flagNode | 26
	UnknownNextTrampoline      = flagPermanent | 27
)

var codeNames = map[Code]string{
	TemporaryNodeFailure:    "temporary_node_failure",
	PermanentNodeFailure:    "permanent_node_failure",
	NodeFeatureMissing:      "required_node_feature_missing",
	InvalidVersion:          "invalid_onion_version",
	InvalidHMAC:             "invalid_onion_hmac",
	InvalidKey:              "invalid_onion_key",
	TemporaryChannelFailure: "temporary_channel_failure",
	PermanentChannelFailure: "permanent_channel_failure",
	ChannelFeatureMissing:   "required_channel_feature_missing",
	UnknownNextPeer:         "unknown_next_peer",
	AmountBelowMinimum:      "amount_below_minimum",
	FeeInsufficient:         "fee_insufficient",
	IncorrectExpiry:         "incorrect_cltv_expiry",
	ExpiryTooSoon:           "expiry_too_soon",
	IncorrectDetails:        "incorrect_or_unknown_payment_details",
	FinalIncorrectExpiry:    "final_incorrect_cltv_expiry",
	FinalIncorrectAmount:    "final_incorrect_htlc_amount",
	ChannelDisabled:         "channel_disabled",
	ExpiryTooFar:            "expiry_too_far",
	InvalidPayload:          "invalid_onion_payload",
	MPPTimeout:              "mpp_timeout",
	InvalidBlinding:         "invalid_onion_blinding",

	TemporaryTrampolineFailure: "temporary_trampoline_failure",
	TrampolineFeeOrExpiry:      "trampoline_fee_or_expiry_insufficient",
	UnknownNextTrampoline:      "unknown_next_trampoline",
}

// String returns the name that the specification uses.
func (c Code) String() string {
	if name, ok := codeNames[c]; ok {
		return name
	}
	return fmt.Sprintf("failure 0x%04x", uint16(c))
}

// Malformed reports whether the packet could not be opened, so that there is no secret to answer under.
func (c Code) Malformed() bool { return c&flagBadOnion != 0 }

// Permanent reports whether the same payment would fail again.
func (c Code) Permanent() bool { return c&flagPermanent != 0 }

// OfNode reports whether the whole node is at fault, and not one of its channels.
func (c Code) OfNode() bool { return c&flagNode != 0 }

// OfTrampoline reports whether only a trampoline node sends it.
func (c Code) OfTrampoline() bool {
	return c == TemporaryTrampolineFailure || c == TrampolineFeeOrExpiry || c == UnknownNextTrampoline
}
