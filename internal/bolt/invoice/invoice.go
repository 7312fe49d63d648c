// Package invoice reads and writes the payment requests of BOLT 11.
package invoice

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/btcsuite/btcd/address/v2/bech32"
	"github.com/btcsuite/btcd/chaincfg/v2"

	"harborlane.example/spliced/internal/base/ln"
)

const (
	// MaxDescription is the most bytes that a field holds.
	MaxDescription = maxFieldWords * 5 / 8
	// MaxHints is the most route hints that are written, or read: later ones are skipped.
	MaxHints = 20
	// MaxLength is the most characters in an invoice, and all that a QR code holds.
	MaxLength = 7089
	// DefaultFinalDelta and DefaultExpiry apply when an invoice does not say.
	DefaultFinalDelta = 18
	DefaultExpiry     = time.Hour
)

// An invoice is made of words of five bits.
const (
	timeWords      = 7
	signatureWords = 104
	maxFieldWords  = 1<<10 - 1
	hopBytes       = 33 + 8 + 4 + 4 + 2
)

// The tags of the fields.
const (
	tagHash            = 1
	tagHint            = 3
	tagFeatures        = 5
	tagExpiry          = 6
	tagDescription     = 13
	tagSecret          = 16
	tagPayee           = 19
	tagDescriptionHash = 23
	tagFinalDelta      = 24
	tagMetadata        = 27
)

// The even bits of the features that we can pay. The odd bit above each makes it optional.
const (
	featureTLVOnion  = 8
	featureSecret    = 14
	featureMultiPart = 16
	featureBlinding  = 24
	featureMetadata  = 48
)

// The optional bits by which a payee says which of our own onions it reads.
const featureShortOnion, featureLocalOnion = 301, 341

// TakesShortOnions reports whether the payee said that it does.
func (inv *Invoice) TakesShortOnions() bool { return slices.Contains(inv.Features, featureShortOnion) }

// TakesLocalOnions reports whether the payee said that it does.
func (inv *Invoice) TakesLocalOnions() bool { return slices.Contains(inv.Features, featureLocalOnion) }

// TakesParts reports whether the payee takes a multi-part payment.
func (inv *Invoice) TakesParts() bool {
	return slices.Contains(inv.Features, featureMultiPart) || slices.Contains(inv.Features, featureMultiPart+1)
}

// OwnFeatures lists the bits that this node's invoices set.
func OwnFeatures(shortOnions bool) []int {
	if shortOnions {
		return append(standardFeatures(), featureShortOnion, featureLocalOnion)
	}
	return standardFeatures()
}

func standardFeatures() []int { return []int{featureTLVOnion, featureSecret, featureMultiPart + 1} }

// Invoice is a request for a payment. On-chain fallback addresses are skipped.
type Invoice struct {
	// Network is the currency prefix, as the function Network returns it.
	Network string
	// Amount is zero if the payer chooses.
	Amount  ln.Msat
	Created time.Time
	// Expiry is counted from Created, in whole seconds. Encode reads zero as DefaultExpiry.
	Expiry time.Duration
	// Payee is the key that signed. Encode ignores it.
	Payee  ln.NodeID
	Hash   ln.Hash
	Secret [32]byte
	// Description comes from the payee. It is empty if DescriptionHash is set.
	Description     string
	DescriptionHash *[32]byte
	Metadata        []byte
	// FinalDelta is the least number of blocks that the payee wants left. Encode reads zero as
	// DefaultFinalDelta.
	FinalDelta uint32
	Hints      [][]ln.Hop
	// Paths, if there are any, take the place of the Secret, the Hints and the FinalDelta. The Payee is then a key that has served
	// only to sign. Encode ignores them.
	Paths []ln.PaymentPath
	// Features lists the bits that are set, lowest first. Encode reads nil as the usual ones.
	Features []int
}

// Expires returns the time after which the invoice should not be paid.
func (inv *Invoice) Expires() time.Time { return inv.Created.Add(inv.Expiry) }

var networks = []string{"bc", "tb", "tbs", "bcrt", "sb"}

// Network returns a chain's currency prefix.
func Network(params *chaincfg.Params) string {
	if params.Name == chaincfg.SigNetParams.Name {
		return "tbs"
	}
	return params.Bech32HRPSegwit
}

// signedHash covers the prefix and every word before the signature.
func signedHash(prefix string, words []byte) [32]byte {
	return sha256.Sum256(append([]byte(prefix), regroup(words, 5, 8)...))
}

// regroup changes between bytes and words, and pads the end with zeros.
func regroup(data []byte, from, to uint8) []byte {
	out, err := bech32.ConvertBits(data, from, to, true)
	if err != nil {
		panic(err) // with padding, only a width outside 1 to 8 fails
	}
	return out
}
