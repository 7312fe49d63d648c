package invoice

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
)

// UnpayableError is about an invoice that can be read and is signed, but that BOLT 11 forbids to pay. The rules
// have grown stricter, so a payment of it may exist, which Invoice helps to find.
type UnpayableError struct {
	Invoice *Invoice
	Flaw    error
}

func (e *UnpayableError) Error() string { return e.Flaw.Error() }

// Decode reads an invoice, in either case, and checks its signature. The caller checks Network and Expires.
// The description may hold any bytes, so it must not be shown as it is.
func Decode(text string) (*Invoice, error) {
	switch {
	case len(text) > MaxLength:
		return nil, fmt.Errorf("longer than the limit of %d characters", MaxLength)
	case len(text) < 2 || !strings.EqualFold(text[:2], "ln"):
		return nil, errors.New(`not a Lightning invoice: those begin with "ln"`)
	case strings.ContainsFunc(text, unicode.IsSpace):
		return nil, errors.New("there is a space or a line break inside it")
	case strings.ContainsFunc(text, func(r rune) bool { return r < '!' || r > '~' }):
		return nil, errors.New("there is a character in it that is not printable ASCII")
	}
	prefix, words, err := decodeBech32(text)
	if err != nil {
		return nil, err
	}
	return parse(prefix, words)
}

func parse(prefix string, words []byte) (*Invoice, error) {
	inv := &Invoice{Expiry: DefaultExpiry, FinalDelta: DefaultFinalDelta}
	if err := inv.readPrefix(prefix); err != nil {
		return nil, err
	}
	if len(words) < timeWords+signatureWords {
		return nil, errors.New("too short to hold a time and a signature")
	}
	words, signature := words[:len(words)-signatureWords], toBytes(words[len(words)-signatureWords:])
	inv.Created = time.Unix(int64(toNumber(words[:timeWords])), 0).UTC()
	var found survey
	if err := inv.readFields(words[timeWords:], &found); err != nil {
		return nil, err
	}
	switch seen := &found.seen; {
	case !seen[tagHash]:
		return nil, errors.New("the payment hash is missing")
	case seen[tagPath] && len(inv.Paths) == 0:
		return nil, errors.New("each of its blinded paths requires a feature that this node does not have")
	case !seen[tagSecret] && !seen[tagPath]:
		return nil, errors.New("the payment secret is missing")
	case seen[tagDescription] == seen[tagDescriptionHash]:
		return nil, errors.New("it must have either a description or a description hash")
	}
	if err := inv.checkSignature(signedHash(prefix, words), signature, found.seen[tagPayee]); err != nil {
		return nil, err
	}
	if found.flaw != nil {
		return nil, &UnpayableError{inv, found.flaw}
	}
	return inv, nil
}

// checkSignature recovers the payee, unless the invoice has named it.
func (inv *Invoice) checkSignature(hash [32]byte, signature []byte, named bool) (err error) {
	sig := curve.Signature(signature)
	if named {
		if !curve.Verify(inv.Payee, hash, sig) {
			return errors.New("the signature is not the payee's")
		}
		return nil
	}
	inv.Payee, err = curve.Recover(hash, sig, signature[len(sig)])
	if err != nil {
		return fmt.Errorf("the signature is invalid: %w", err)
	}
	return nil
}

func (inv *Invoice) readPrefix(prefix string) (err error) {
	rest := strings.TrimPrefix(prefix, "ln")
	amount := strings.TrimLeftFunc(rest, unicode.IsLetter)
	inv.Network = strings.TrimSuffix(rest, amount)
	if !slices.Contains(networks, inv.Network) {
		return fmt.Errorf("network %q is unknown", inv.Network)
	}
	inv.Amount, err = parseAmount(amount)
	return err
}

// survey has the kinds of field that an invoice holds, and the first reason not to pay it.
type survey struct {
	seen [32]bool
	flaw error
}

func (s *survey) note(tag byte, words []byte) {
	s.flaw, s.seen[tag] = cmp.Or(s.flaw, flawOf(tag, words, s.seen[tag])), true
}

// flawOf refuses what two readers could take differently. One that looks a payment up by the other hash would pay again.
func flawOf(tag byte, words []byte, repeated bool) error {
	switch {
	case tag == tagHash && repeated:
		return errors.New("it has more than one payment hash")
	case tag == tagSecret && repeated:
		return errors.New("it has more than one payment secret")
	case (tag == tagExpiry || tag == tagFinalDelta || tag == tagFeatures) && len(words) > 0 && words[0] == 0:
		return errors.New("its expiry, final CLTV delta or features have leading zeros")
	}
	return nil
}

// readFields keeps the first field of each kind, which is the payee's preference, and every hint and path.
func (inv *Invoice) readFields(words []byte, found *survey) error {
	for len(words) > 0 {
		if len(words) < 3 || toNumber(words[1:3]) > uint64(len(words)-3) {
			return errors.New("a field runs past the end")
		}
		tag, end := words[0], 3+toNumber(words[1:3])
		into := inv
		if found.seen[tag] && tag != tagHint && tag != tagPath {
			into = new(Invoice)
		}
		if err := into.readField(tag, words[3:end]); err != nil {
			return err
		}
		found.note(tag, words[3:end])
		words = words[end:]
	}
	return nil
}

func (inv *Invoice) readField(tag byte, words []byte) error {
	switch tag {
	case tagHash:
		return readFixed(inv.Hash[:], words, "payment hash")
	case tagSecret:
		return readFixed(inv.Secret[:], words, "payment secret")
	case tagPayee:
		return readFixed(inv.Payee[:], words, "payee")
	case tagDescriptionHash:
		inv.DescriptionHash = new([32]byte)
		return readFixed(inv.DescriptionHash[:], words, "description hash")
	case tagDescription:
		inv.Description = string(toBytes(words))
	case tagMetadata:
		inv.Metadata = toBytes(words)
	case tagExpiry:
		inv.Expiry = time.Duration(min(toNumber(words), uint64(math.MaxInt64/time.Second))) * time.Second
	case tagFinalDelta:
		inv.FinalDelta = uint32(min(toNumber(words), math.MaxUint32))
	case tagHint:
		return inv.readHint(toBytes(words))
	case tagPath:
		return inv.readPath(toBytes(words))
	case tagFeatures:
		return inv.readFeatures(words)
	}
	return nil
}

func readFixed(into, words []byte, name string) error {
	if len(words) != (len(into)*8+4)/5 {
		return fmt.Errorf("the %s has the wrong length", name)
	}
	copy(into, toBytes(words))
	return nil
}

func (inv *Invoice) readHint(data []byte) error {
	if len(data)%hopBytes != 0 {
		return errors.New("a route hint has the wrong length")
	}
	var hint []ln.Hop
	for hop := range slices.Chunk(data, hopBytes) {
		hint = append(hint, ln.Hop{
			Node:    ln.NodeID(hop),
			Channel: ln.ShortID(binary.BigEndian.Uint64(hop[33:])),
			Policy: ln.Policy{
				BaseFee:     ln.Msat(binary.BigEndian.Uint32(hop[41:])),
				FeePPM:      binary.BigEndian.Uint32(hop[45:]),
				ExpiryDelta: binary.BigEndian.Uint16(hop[49:]),
			},
		})
	}
	if len(hint) > 0 && len(inv.Hints) < MaxHints {
		inv.Hints = append(inv.Hints, hint)
	}
	return nil
}

func (inv *Invoice) readFeatures(words []byte) error {
	known := []int{featureTLVOnion, featureSecret, featureMultiPart, featureBlinding, featureMetadata, featurePaths}
	for bit := range 5 * len(words) {
		if words[len(words)-1-bit/5]>>(bit%5)&1 == 0 {
			continue
		}
		if bit%2 == 0 && !slices.Contains(known, bit) {
			return fmt.Errorf("it requires feature %d, which this node does not have", bit)
		}
		inv.Features = append(inv.Features, bit)
	}
	return nil
}

// toBytes drops the padding.
func toBytes(words []byte) []byte { return regroup(words, 5, 8)[:len(words)*5/8] }

// toNumber stops at the largest value that it can return.
func toNumber(words []byte) (n uint64) {
	for _, word := range words {
		if n > math.MaxUint64>>5 {
			return math.MaxUint64
		}
		n = n<<5 | uint64(word)
	}
	return n
}
