// Package destination says what kind of code a user has scanned or pasted. Every call and command that takes such a code
// asks it, so that all agree. It goes by the form alone: the packages invoice, bolt12, lnurl and bip21 check the contents.
package destination

import (
	"errors"
	"net"
	"net/url"
	"regexp"
	"strings"
	"unicode"

	"harborlane.example/spliced/internal/bolt/bip21"
	"harborlane.example/spliced/internal/contract/op"
)

// Kind is a kind of code. Its value names it in a sentence.
type Kind string

// The kinds that the node pays.
const (
	Invoice Kind = "a BOLT 11 invoice"
	Offer   Kind = "a BOLT 12 offer"
	// LNURL includes Lightning addresses.
	LNURL Kind = "a Lightning address or an LNURL"
	URI   Kind = "a bitcoin: URI"
	// Address is also any text of no known kind, since Bitcoin addresses have no common prefix.
	Address Kind = "a Bitcoin address"
)

// The kinds that it only recognises.
const (
	InvoiceRequest Kind = "a BOLT 12 invoice request"
	OfferInvoice   Kind = "a BOLT 12 invoice"
	Name           Kind = "a BIP 353 name"
	SilentPayment  Kind = "a silent payment address"
	Node           Kind = "the URI of a node"
	WebLink        Kind = "a web link with no Lightning code"
)

// Code is a classified code.
type Code struct {
	Kind Kind
	// Text is the code without the space, the lightning: scheme or the web link around it.
	Text string
}

// prefixes has the kinds that begin in a fixed way. The first that matches counts.
var prefixes = []struct {
	prefix string
	kind   Kind
}{
	{"lnurl", LNURL}, {"keyauth://", LNURL}, {"lno1", Offer}, {"lnr1", InvoiceRequest}, {"lni1", OfferInvoice}, {"ln", Invoice},
	{"sp1", SilentPayment}, {"tsp1", SilentPayment}, {"sprt1", SilentPayment},
}

// Classify reads a code in either case.
func Classify(text string) Code {
	text = strings.TrimFunc(text, func(r rune) bool { return unicode.IsSpace(r) || r == '\uFEFF' })
	scheme, rest, hasScheme := strings.Cut(text, ":")
	switch scheme = strings.ToLower(scheme); {
	case bip21.Is(text):
		return Code{URI, text}
	case hasScheme && scheme == "lightning":
		return InLightning(strings.TrimPrefix(rest, "//"))
	case hasScheme && (scheme == "https" || scheme == "http"):
		if code := lightningParameter(text); code != "" {
			return InLightning(code)
		}
		return Code{WebLink, text}
	}
	return Code{kindOf(text, Address), text}
}

// InLightning is Classify for what a URI or a link offers as its way to pay over Lightning. That is never a URI or an address.
func InLightning(text string) Code {
	if scheme, rest, ok := strings.Cut(text, ":"); ok && strings.EqualFold(scheme, "lightning") {
		text = strings.TrimPrefix(rest, "//")
	}
	text = strings.TrimSpace(text)
	return Code{kindOf(text, Invoice), text}
}

// lightningParameter reads LUD-01's fallback form. A QR code often has the whole link in capitals.
func lightningParameter(link string) string {
	link, _, _ = strings.Cut(link, "#")
	_, query, _ := strings.Cut(link, "?")
	for parameter := range strings.SplitSeq(query, "&") {
		if name, value, _ := strings.Cut(parameter, "="); strings.EqualFold(name, "lightning") {
			code, _ := url.PathUnescape(value) // A value that cannot be read is as good as none.
			return code
		}
	}
	return ""
}

func kindOf(text string, otherwise Kind) Kind {
	lower := strings.ToLower(text)
	switch {
	case strings.HasPrefix(text, "₿"):
		return Name
	case isNode(lower):
		return Node
	case strings.Contains(text, "@"):
		return LNURL
	}
	for _, p := range prefixes {
		if strings.HasPrefix(lower, p.prefix) {
			return p.kind
		}
	}
	return otherwise
}

var nodeID = regexp.MustCompile(`^0[23][0-9a-f]{64}$`)

// isNode leaves an id at a plain domain to be a Lightning address, since some providers name their users so.
func isNode(lower string) bool {
	id, host, _ := strings.Cut(lower, "@")
	return nodeID.MatchString(id) && (strings.Contains(host, ":") || net.ParseIP(host) != nil || strings.HasSuffix(host, ".onion"))
}

// Unsupported returns the refusal of a kind that the node cannot pay, and nil for any other.
func (c Code) Unsupported(field string) error {
	if c.Kind == Invoice || c.Kind == Offer || c.Kind == LNURL || c.Kind == URI || c.Kind == Address {
		return nil
	}
	return &op.Error{Code: op.Unsupported, Field: field, Message: "is " + string(c.Kind) + ", which the node cannot pay"}
}

// URIError turns an error of bip21.Parse into the refusal of a field.
func URIError(field string, err error) *op.Error {
	refusal := op.BadField(field, "%v", err)
	if errors.Is(err, bip21.ErrUnsupported) {
		refusal.Code = op.Unsupported
	}
	return refusal
}
