// Package bip21 reads the bitcoin: URIs of BIP 21, and of BIP 321, which replaces it.
package bip21

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"harborlane.example/spliced/internal/base/ln"
)

// URI is a request for one payment, with the ways to make it. The caller checks Address, Lightning and Offer.
type URI struct {
	// Address is the one in the path, or else the first segwit address among the parameters.
	Address string
	// Lightning is the first such parameter. It should be a BOLT 11 invoice, but some payees put an LNURL there.
	Lightning string
	// Offer is the first BOLT 12 offer.
	Offer string
	// Amount is zero if the payer chooses.
	Amount         ln.Sat
	Label, Message string
}

// ErrUnsupported is the error for a URI that has no way to pay that we know.
var ErrUnsupported = errors.New("the URI has no Bitcoin address, BOLT 11 invoice or BOLT 12 offer; silent payments are not supported")

func cutScheme(text string) (rest string, ok bool) {
	scheme, rest, found := strings.Cut(strings.TrimSpace(text), ":")
	return rest, found && strings.EqualFold(scheme, "bitcoin")
}

// Is reports whether text has the scheme of such a URI.
func Is(text string) bool {
	_, ok := cutScheme(text)
	return ok
}

// Parse reads a URI. Its scheme and the names of its parameters may be in either case.
func Parse(text string) (URI, error) {
	rest, ok := cutScheme(text)
	if !ok {
		return URI{}, errors.New(`the URI does not begin with "bitcoin:"`)
	}
	path, query, _ := strings.Cut(strings.TrimPrefix(rest, "//"), "?")
	uri, seen := URI{Address: path}, map[string]bool{}
	// url.ParseQuery would lose the order, and take a plus sign for a space.
	for parameter := range strings.SplitSeq(query, "&") {
		rawName, rawValue, _ := strings.Cut(parameter, "=")
		name, nameErr := url.PathUnescape(rawName)
		value, valueErr := url.PathUnescape(rawValue)
		if nameErr != nil || valueErr != nil {
			return URI{}, errors.New("the URI has a % that two hex digits do not follow")
		}
		if err := uri.set(strings.ToLower(name), value, seen); err != nil {
			return URI{}, err
		}
	}
	if uri.Address == "" && uri.Lightning == "" && uri.Offer == "" {
		return URI{}, ErrUnsupported
	}
	return uri, nil
}

// set takes one parameter. seen has those so far that may not be repeated.
func (u *URI) set(name, value string, seen map[string]bool) (err error) {
	name, required := strings.CutPrefix(name, "req-")
	if seen[name] {
		return fmt.Errorf("the URI has more than one %s", name)
	}
	switch name {
	case "amount":
		seen[name] = true
		u.Amount, err = parseAmount(value)
	case "label":
		seen[name], u.Label = true, value
	case "message":
		seen[name], u.Message = true, value
	case "lightning":
		if Is(value) {
			return errors.New("the URI has another URI in place of an invoice")
		}
		if strings.HasPrefix(strings.ToLower(value), "lno1") { // Some payees put a BOLT 12 offer here.
			u.Offer = cmp.Or(u.Offer, value)
		} else {
			u.Lightning = cmp.Or(u.Lightning, value)
		}
	case "lno":
		u.Offer = cmp.Or(u.Offer, value)
	case "bc", "tb", "bcrt":
		if !strings.HasPrefix(strings.ToLower(value), name+"1") {
			return fmt.Errorf("the URI's parameter %s has no address of that network", name)
		}
		u.Address = cmp.Or(u.Address, value)
	default:
		if required {
			return fmt.Errorf("the URI requires %.40q, which is not supported", name)
		}
	}
	return err
}

var decimalBTC = regexp.MustCompile(`^(\d*)(?:\.(\d{0,8})0*)?$`)

func parseAmount(text string) (ln.Sat, error) {
	parts := decimalBTC.FindStringSubmatch(text)
	if parts == nil || parts[1]+parts[2] == "" {
		return 0, errors.New("the URI's amount must be in bitcoin with at most 8 decimals, such as 0.0005")
	}
	sat, err := strconv.ParseInt(parts[1]+(parts[2] + "00000000")[:8], 10, 64)
	if err != nil || ln.Sat(sat) > ln.MaxMoney {
		return 0, errors.New("the URI's amount is over 21 million bitcoin")
	}
	return ln.Sat(sat), nil
}
