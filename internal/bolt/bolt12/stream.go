// Package bolt12 reads and writes BOLT 12's offers, invoice requests and invoices.
//
// A request repeats its offer, and an invoice its request, byte for byte and with any records that we do not know. So each
// value keeps the TLV stream that it was read from, and changing its fields changes nothing that is encoded. New values come
// from NewOffer, Offer.Request and Request.Invoice, which check them as a reader would.
package bolt12

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/btcsuite/btcd/address/v2/bech32"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
)

// MaxSize is the most bytes in a stream, and all that an onion message carries.
const MaxSize = 32 << 10

// record is one TLV record. Its bytes have the type and the length too.
type record struct {
	kind  uint64
	bytes []byte
}

// stream is records in increasing order.
type stream []record

// split checks only the framing. The result refers to data.
func split(data []byte) (s stream, _ error) {
	if len(data) > MaxSize {
		return nil, fmt.Errorf("longer than the limit of %d bytes", MaxSize)
	}
	for len(data) > 0 {
		var kind, length uint64
		c := lnwire.NewReader(data)
		c.BigSize(&kind)
		c.BigSize(&length)
		if c.Err() != nil || length > uint64(len(c.Bytes())) {
			return nil, errors.New("a field is malformed or cut short")
		}
		end := len(data) - len(c.Bytes()) + int(length)
		s, data = append(s, record{kind, data[:end]}), data[end:]
	}
	return s, nil
}

// extend returns s with the records that a layout writes.
func (s stream) extend(layout func(*lnwire.Coder)) (stream, error) {
	c := lnwire.NewWriter(nil)
	layout(c)
	_, _ = c.Finish() // only reading fails
	added, err := split(c.Bytes())
	all := slices.Concat(s, added)
	slices.SortFunc(all, func(a, b record) int { return cmp.Compare(a.kind, b.kind) })
	return all, err
}

func (s stream) encode() (data []byte) {
	for _, r := range s {
		data = append(data, r.bytes...)
	}
	return data
}

func (s stream) has(kind uint64) bool {
	return slices.ContainsFunc(s, func(r record) bool { return r.kind == kind })
}

func (s stream) only(within func(kind uint64) bool) stream {
	return slices.DeleteFunc(slices.Clone(s), func(r record) bool { return !within(r.kind) })
}

// The types that each form may have, apart from signatures.
func inOffer(t uint64) bool     { return t >= 1 && t < 80 || t >= 1e9 && t < 2e9 }
func inRequest(t uint64) bool   { return t < 160 || t >= 1e9 && t < 3e9 }
func inInvoice(t uint64) bool   { return t < 240 || t >= 1e9 && t < 4e9 }
func isSignature(t uint64) bool { return t >= 240 && t <= 1000 }

// read fills a layout's fields from a copy of data, all of whose types must be allowed.
func read(data []byte, allowed func(kind uint64) bool, layout func(*lnwire.Coder)) (stream, error) {
	data = bytes.Clone(data)
	s, err := split(data)
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(s, func(r record) bool { return !allowed(r.kind) }); i >= 0 {
		return nil, fmt.Errorf("TLV %d does not belong in it", s[i].kind)
	}
	c := lnwire.NewReader(data)
	layout(c)
	_, err = c.Finish()
	return s, err
}

func layoutBytes(c *lnwire.Coder, kind uint64, v *[]byte) {
	if c.Record(kind, len(*v) > 0) {
		c.Rest(v)
	}
}

func layoutText(c *lnwire.Coder, kind uint64, present bool, v *string) {
	if !c.Record(kind, present) {
		return
	}
	text := []byte(*v)
	c.Rest(&text)
	if !utf8.Valid(text) {
		c.Fail(errors.New("the text is not UTF-8"))
	}
	*v = string(text)
}

// layoutFeatures refuses those that are required and not known.
func layoutFeatures(c *lnwire.Coder, kind uint64, v *lnwire.Features, known lnwire.Features) {
	if !c.Record(kind, len(*v) > 0) {
		return
	}
	c.Rest((*[]byte)(v))
	if bit, lacking := v.Unsupported(known); lacking {
		c.Fail(fmt.Errorf("it requires feature %d, which this node does not have", bit))
	} else if !v.Minimal() {
		c.Fail(errors.New("the features have leading zeros"))
	}
}

func layoutKey(c *lnwire.Coder, kind uint64, key *curve.Point) {
	if c.Record(kind, *key != curve.Point{}) {
		c.Fixed(key[:])
		checkKey(c, *key)
	}
}

func checkKey(c *lnwire.Coder, key curve.Point) {
	if c.Reading() && c.Err() == nil && !curve.Valid(key) {
		c.Fail(errors.New("a public key is not on the curve"))
	}
}

func layoutPaths(c *lnwire.Coder, kind uint64, paths *[]ln.BlindedPath) {
	if !c.Record(kind, len(*paths) > 0) {
		return
	}
	lnwire.UntilEnd(c, paths, func(c *lnwire.Coder, path *ln.BlindedPath) {
		c.BlindedPath(path)
		if node := path.Introduction.Node; node != (ln.NodeID{}) {
			checkKey(c, node)
		}
		checkKey(c, path.Key)
		for _, hop := range path.Hops {
			checkKey(c, hop.Node)
		}
	})
}

// The prefixes of the three forms as text.
const offerPrefix, requestPrefix, invoicePrefix = "lno1", "lnr1", "lni1"

const (
	alphabet = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
	// maxText leaves room for line breaks.
	maxText = 2 * MaxSize
)

// continuation is how a text is broken into lines.
var continuation = regexp.MustCompile(`\+\s*`)

// toText is bech32 without its checksum.
func toText(prefix string, data []byte) string {
	words, _ := bech32.ConvertBits(data, 8, 5, true) // With padding, only a width outside 1 to 8 fails.
	for i, word := range words {
		words[i] = alphabet[word]
	}
	return prefix + string(words)
}

func fromText(prefix, text string) ([]byte, error) {
	if len(text) > maxText {
		return nil, fmt.Errorf("longer than the limit of %d characters", maxText)
	}
	lower := strings.ToLower(text)
	if text != lower && text != strings.ToUpper(lower) {
		return nil, errors.New("it mixes capital and small letters")
	}
	lines := continuation.Split(lower, -1)
	if len(lines) > 1 && slices.Contains(lines, "") {
		return nil, errors.New("a + is not between two characters")
	}
	rest, ok := strings.CutPrefix(strings.Join(lines, ""), prefix)
	if !ok {
		return nil, fmt.Errorf("it does not begin with %q", prefix)
	}
	words := []byte(rest)
	for i, letter := range words {
		word := strings.IndexByte(alphabet, letter)
		if word < 0 {
			return nil, errors.New("there is a character in it that bech32 does not use")
		}
		words[i] = byte(word)
	}
	data, err := bech32.ConvertBits(words, 5, 8, false)
	if err != nil {
		return nil, errors.New("it was mistyped or cut short")
	}
	return data, nil
}

// parse is a decoder for text.
func parse[T any](prefix, text string, decode func([]byte) (*T, error)) (*T, error) {
	data, err := fromText(prefix, text)
	if err != nil {
		return nil, err
	}
	return decode(data)
}
