package lnwire

import (
	"errors"
	"slices"
)

// Version numbers the settlement extension. Two peers use the lower of their versions.
type Version uint16

// The versions.
const (
	// NoExtension is that of a peer that does not offer Settlements.
	NoExtension Version = iota
	// Version1 is release 3576d47a's. It sends no number, and is known by its feature bits.
	Version1
	// Version2 adds abort codes.
	Version2
	// Version3 asks an overloaded hub before it sends a payment.
	Version3

	// OurVersion is what we put in init.
	OurVersion = Version3
)

// version1Features came one at a time in the releases before Version1.
var version1Features = []Feature{PrepaidClaims, SharedFee, Resets, Lingering, Allowances, Withdrawals}

// AgreedVersion returns the version that we use with the sender.
func (m *Init) AgreedVersion() Version {
	if !m.Has(Settlements) {
		return NoExtension
	}
	return min(max(m.Version, Version1), OurVersion)
}

// CheckVersion refuses a sender that has only a part of Version1.
func (m *Init) CheckVersion() error {
	if m.AgreedVersion() == Version1 && slices.ContainsFunc(version1Features, func(f Feature) bool { return !m.Has(f) }) {
		return errors.New("one end has a settlement extension from before version 1; upgrade it to release 3576d47a or later")
	}
	return nil
}
