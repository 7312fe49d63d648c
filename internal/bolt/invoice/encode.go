package invoice

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
)

// Encode signs the invoice with the payee's node key.
func (inv *Invoice) Encode(key curve.Scalar) (string, error) {
	return inv.encode(key, curve.NewSecret(rand.Reader))
}

// encode adds entropy to the signature's nonce. The vector code signs only with some.
func (inv *Invoice) encode(key, entropy curve.Scalar) (string, error) {
	if err := inv.check(); err != nil {
		return "", err
	}
	w := writer(appendNumber(nil, uint64(inv.Created.Unix()), timeWords))
	w.bytes(tagSecret, inv.Secret[:])
	w.bytes(tagHash, inv.Hash[:])
	if inv.DescriptionHash != nil {
		w.bytes(tagDescriptionHash, inv.DescriptionHash[:])
	} else {
		w.bytes(tagDescription, []byte(inv.Description))
	}
	if inv.Metadata != nil {
		w.bytes(tagMetadata, inv.Metadata)
	}
	if inv.Expiry != 0 && inv.Expiry != DefaultExpiry {
		w.number(tagExpiry, uint64(inv.Expiry/time.Second))
	}
	if inv.FinalDelta != 0 && inv.FinalDelta != DefaultFinalDelta {
		w.number(tagFinalDelta, uint64(inv.FinalDelta))
	}
	for _, hint := range inv.Hints {
		w.bytes(tagHint, encodeHint(hint))
	}
	w.features(inv.Features)

	text, err := sign("ln"+inv.Network+formatAmount(inv.Amount), w, key, entropy)
	if len(text) > MaxLength {
		return "", fmt.Errorf("the invoice would have %d characters, and the limit is %d", len(text), MaxLength)
	}
	return text, err
}

func sign(prefix string, words []byte, key, entropy curve.Scalar) (string, error) {
	sig, recovery := curve.SignRecoverable(key, signedHash(prefix, words), entropy)
	if sig == (curve.Signature{}) {
		return "", errors.New("the invoice's signature failed its check")
	}
	return encodeBech32(prefix, append(words, regroup(append(sig[:], recovery), 8, 5)...)), nil
}

func (inv *Invoice) check() error {
	if err := CheckDescription(inv.Description); err != nil {
		return fmt.Errorf("description %w", err)
	}
	switch {
	case !slices.Contains(networks, inv.Network):
		return fmt.Errorf("network %q is unknown", inv.Network)
	case inv.Amount < 0 || inv.Amount > ln.MaxMoney.Msat():
		return fmt.Errorf("amount of %d msat is out of range", inv.Amount)
	case inv.Created.Unix()>>(5*timeWords) != 0:
		return fmt.Errorf("creation time %v is out of range", inv.Created)
	case inv.Expiry != 0 && inv.Expiry < time.Second:
		return errors.New("expiry is under a second")
	case inv.Description != "" && inv.DescriptionHash != nil:
		return errors.New("description and description hash are both set")
	case len(inv.Metadata) > MaxDescription:
		return fmt.Errorf("metadata has %d bytes, and the limit is %d", len(inv.Metadata), MaxDescription)
	case len(inv.Hints) > MaxHints:
		return fmt.Errorf("there are %d route hints, and the limit is %d", len(inv.Hints), MaxHints)
	case slices.ContainsFunc(inv.Features, func(bit int) bool { return bit < 0 || bit >= 5*maxFieldWords }):
		return errors.New("a feature bit is out of range")
	}
	for i, hint := range inv.Hints {
		if len(hint) == 0 || len(hint) > MaxDescription/hopBytes {
			return fmt.Errorf("route hint %d has %d hops, not 1 to %d", i, len(hint), MaxDescription/hopBytes)
		}
		for _, hop := range hint {
			if hop.Policy.BaseFee < 0 || hop.Policy.BaseFee > math.MaxUint32 {
				return fmt.Errorf("route hint %d has a base fee that is out of range", i)
			}
		}
	}
	return nil
}

func encodeHint(hint []ln.Hop) (data []byte) {
	for _, hop := range hint {
		data = append(data, hop.Node[:]...)
		data = binary.BigEndian.AppendUint64(data, uint64(hop.Channel))
		data = binary.BigEndian.AppendUint32(data, uint32(hop.Policy.BaseFee))
		data = binary.BigEndian.AppendUint32(data, hop.Policy.FeePPM)
		data = binary.BigEndian.AppendUint16(data, hop.Policy.ExpiryDelta)
	}
	return data
}

// writer collects words.
type writer []byte

func (w *writer) field(tag byte, words []byte) {
	*w = append(appendNumber(append(*w, tag), uint64(len(words)), 2), words...)
}

func (w *writer) bytes(tag byte, data []byte) { w.field(tag, regroup(data, 8, 5)) }

func (w *writer) number(tag byte, n uint64) { w.field(tag, appendNumber(nil, n, (bits.Len64(n)+4)/5)) }

func (w *writer) features(set []int) {
	if set == nil {
		set = standardFeatures()
	}
	if len(set) == 0 {
		return
	}
	words := make([]byte, slices.Max(set)/5+1)
	for _, bit := range set {
		words[len(words)-1-bit/5] |= 1 << (bit % 5)
	}
	w.field(tagFeatures, words)
}

func appendNumber(words []byte, n uint64, count int) []byte {
	for i := count - 1; i >= 0; i-- {
		words = append(words, byte(n>>(5*i))&31)
	}
	return words
}
