package keys

import (
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/chain/consensus"
)

// Root is what a user keeps to get a node's money back: a Phrase, or on regtest a Seed.
type Root interface {
	// Ring returns the keys for a network that CheckRoot allows.
	Ring(*consensus.Network) *Ring
	// Birthday is the day on which it was made, or zero if it does not say.
	Birthday() time.Time
	// Text is the form in which it is written down.
	Text() string
}

// Seed is a root secret with no checksum and no birthday.
type Seed [32]byte

// Ring implements Root.
func (s Seed) Ring(*consensus.Network) *Ring { return NewRing(s) }

// Birthday implements Root.
func (Seed) Birthday() time.Time { return time.Time{} }

// Text implements Root.
func (s Seed) Text() string { return hex.EncodeToString(s[:]) }

// CheckRoot refuses a Seed that was never filled in, and keeps any off the public networks, where it would have the keys that it has on regtest.
func CheckRoot(root Root, network *consensus.Network) error {
	if root == (Seed{}) {
		return errors.New("the seed is all zeros")
	}
	if _, raw := root.(Seed); raw && network.Public() {
		return fmt.Errorf("a raw seed of 32 bytes is only for regtest; %s needs a BIP 39 phrase", network.Name)
	}
	return nil
}
