// Package lnurl is the payer's side of LNURL-pay (LUD-06) and of Lightning addresses (LUD-16).
// It trusts neither the address nor the server. Its errors are of type *op.Error.
package lnurl

import (
	"net/url"
	"regexp"
	"strings"

	"github.com/btcsuite/btcd/address/v2/bech32"

	"harborlane.example/spliced/internal/op"
)

// field is the API's name for what Parse reads.
const field = "address"

// lightningAddress also takes a port, which only a private host may use.
var lightningAddress = regexp.MustCompile(`^([a-z0-9_+-][a-z0-9_.+-]*)@([a-z0-9][a-z0-9.-]*(?::\d{1,5})?)$`)

// bare drops what comes with a scanned or pasted code.
func bare(text string) string {
	text = strings.TrimSpace(text)
	if scheme, rest, ok := strings.Cut(text, ":"); ok && strings.EqualFold(scheme, "lightning") {
		return strings.TrimPrefix(rest, "//")
	}
	return text
}

// Is reports whether text, which is no bitcoin: URI, is meant as a Lightning address or an LNURL.
func Is(text string) bool {
	return strings.Contains(text, "@") || strings.HasPrefix(strings.ToLower(bare(text)), "lnurl")
}

// Parse returns the URL behind a Lightning address, an LNURL in bech32 (LUD-01) or an lnurlp:// link (LUD-17).
// Whether that may be fetched is for the Client to say.
func Parse(text string) (*url.URL, error) {
	text = bare(text)
	lower := strings.ToLower(text)
	scheme, rest, isLink := strings.Cut(text, "://")
	switch parts := lightningAddress.FindStringSubmatch(lower); {
	case strings.ContainsFunc(text, func(r rune) bool { return r < '!' || r > '~' }):
		return nil, op.BadField(field, "has a space, or a character that is not printable ASCII")
	case parts != nil:
		return &url.URL{Scheme: "https", Host: parts[2], Path: "/.well-known/lnurlp/" + parts[1]}, nil
	case isLink && strings.EqualFold(scheme, "lnurlp"):
		return parseURL("https://" + rest)
	case isLink && strings.HasPrefix(lower, "lnurl"):
		return nil, errNotForPaying()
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
	return parseURL(string(words))
}

func parseURL(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Hostname() == "" || u.User != nil || u.Scheme != "https" && u.Scheme != "http" {
		return nil, op.BadField(field, "does not hold a web server's URL")
	}
	if tag := u.Query().Get("tag"); tag == "login" || tag == "withdrawRequest" {
		return nil, errNotForPaying()
	}
	return u, nil
}

func errNotForPaying() error {
	return &op.Error{Code: op.Unsupported, Field: field, Message: "is another kind of LNURL than LNURL-pay"}
}
