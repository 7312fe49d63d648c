// Package lnurl is the payer's side of LNURL-pay (LUD-06) and of Lightning addresses (LUD-16), and the wallet's side of LNURL-withdraw (LUD-03).
// It trusts neither the address nor the server. Its errors are of type *op.Error.
package lnurl

import (
	"net/url"
	"regexp"
	"strings"

	"github.com/btcsuite/btcd/address/v2/bech32"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/destination"
)

// field is the API's name for what Parse reads.
const field = "address"

// wellKnown begins the path of a Lightning address.
const wellKnown = "/.well-known/lnurlp/"

// lightningAddress also takes a port, which only a private host may use.
var lightningAddress = regexp.MustCompile(`^([a-z0-9_+-][a-z0-9_.+-]*)@([a-z0-9][a-z0-9.-]*(?::\d{1,5})?)$`)

// Parse returns the URL behind a Lightning address, an LNURL in bech32 (LUD-01) or an lnurlp:// link (LUD-17).
// Whether that may be fetched is for the Client to say.
func Parse(text string) (*url.URL, error) { return paying.parse(text) }

// ParseWithdraw is Parse for LNURL-withdraw, whose links begin with lnurlw://.
func ParseWithdraw(text string) (*url.URL, error) { return withdrawing.parse(text) }

// protocol is one kind of LNURL.
type protocol struct{ name, scheme, tag string }

var (
	paying      = protocol{"LNURL-pay", "lnurlp", "payRequest"}
	withdrawing = protocol{"LNURL-withdraw", "lnurlw", "withdrawRequest"}
)

func (p protocol) parse(text string) (*url.URL, error) {
	code := destination.Classify(text)
	if err := code.Unsupported(field); err != nil {
		return nil, err
	}
	text = code.Text
	lower := strings.ToLower(text)
	scheme, rest, isLink := strings.Cut(text, "://")
	switch parts := lightningAddress.FindStringSubmatch(lower); {
	case strings.ContainsFunc(text, func(r rune) bool { return r < '!' || r > '~' }):
		return nil, op.BadField(field, "has a space, or a character that is not printable ASCII")
	case parts != nil && p != paying:
		return nil, p.errOtherKind()
	case parts != nil:
		return &url.URL{Scheme: "https", Host: parts[2], Path: wellKnown + parts[1]}, nil
	case isLink && strings.EqualFold(scheme, p.scheme):
		return p.parseURL("https://" + rest)
	case isLink && code.Kind == destination.LNURL:
		return nil, p.errOtherKind()
	case !strings.HasPrefix(lower, "lnurl1"):
		return nil, op.BadField(field, "is neither a Lightning address such as alice@example.com nor an LNURL")
	}
	_, words, err := bech32.DecodeNoLimit(text)
	if err == nil {
		words, err = bech32.ConvertBits(words, 5, 8, false)
	}
	if err != nil {
		return nil, op.BadField(field, "is an LNURL that is mistyped or cut short")
	}
	return p.parseURL(string(words))
}

// Name returns the Lightning address that a URL stands for, or else its host.
func Name(u *url.URL) string {
	if user, found := strings.CutPrefix(u.Path, wellKnown); found && lightningAddress.MatchString(user+"@"+u.Host) {
		return user + "@" + u.Host
	}
	return destination.SafeText(u.Host)
}

func (p protocol) parseURL(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Hostname() == "" || u.User != nil || u.Scheme != "https" && u.Scheme != "http" {
		return nil, op.BadField(field, "does not hold a web server's URL")
	}
	if tag := u.Query().Get("tag"); tag != p.tag && (tag == "login" || tag == withdrawing.tag) {
		return nil, p.errOtherKind()
	}
	return u, nil
}

func (p protocol) errOtherKind() error {
	return &op.Error{Code: op.Unsupported, Field: field, Message: "is another kind of LNURL than " + p.name}
}
