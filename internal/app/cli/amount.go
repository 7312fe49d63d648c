package cli

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strings"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

var (
	amountForm  = regexp.MustCompile(`^([0-9]+(?:_[0-9]+)*)(\.[0-9]+)? ?(msat|sat|btc)s?$`)
	msatPerUnit = map[string]int64{"msat": 1, "sat": 1000, "btc": 100_000_000_000}
)

// parseAmount reads a number and its unit, exactly. It refuses whatever could be read two ways: no
// unit, a comma, or a point in satoshis, which half the world writes between thousands.
func parseAmount(text string) (ln.Msat, error) {
	parts := amountForm.FindStringSubmatch(strings.ToLower(strings.TrimSpace(text)))
	if parts == nil {
		return 0, errors.New("must be a number and its unit with no commas, such as 25000sat, 1500msat or 0.01btc")
	}
	if strings.Contains(text, "Msat") || strings.Contains(text, "MSat") {
		return 0, errors.New("is ambiguous: write msat for thousandths of a satoshi, and write millions out")
	}
	whole, fraction, unit := strings.ReplaceAll(parts[1], "_", ""), strings.TrimPrefix(parts[2], "."), parts[3]
	if fraction != "" && unit != "btc" {
		return 0, fmt.Errorf("is ambiguous: write a whole number of %s, without a point", unit)
	}
	amount, _ := new(big.Int).SetString(whole+fraction, 10)
	amount.Mul(amount, big.NewInt(msatPerUnit[unit]))
	scale := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(len(fraction))), nil)
	if _, rest := amount.QuoRem(amount, scale, new(big.Int)); rest.Sign() != 0 {
		return 0, errors.New("is finer than a millisatoshi")
	}
	if amount.Cmp(big.NewInt(int64(ln.MaxMoney.Msat()))) > 0 {
		return 0, errors.New("is more than all the bitcoin there is")
	}
	return ln.Msat(amount.Int64()), nil
}

// amounts parses the amounts of one command line, and keeps the first error. Empty text is zero.
type amounts struct{ err error }

func (a *amounts) fail(name, text string, cause any) {
	if a.err == nil {
		a.err = op.BadField(name, "%q %v", text, cause)
	}
}

func (a *amounts) msat(name, text string) int64 {
	if text == "" {
		return 0
	}
	amount, err := parseAmount(text)
	if err != nil {
		a.fail(name, text, err)
	}
	return int64(amount)
}

func (a *amounts) sat(name, text string) int64 {
	amount := a.msat(name, text)
	if amount%1000 != 0 {
		a.fail(name, text, "must be a whole number of satoshis")
	}
	return amount / 1000
}

// limit refuses a fee limit of zero, which the node would take for its default.
func (a *amounts) limit(text string) string {
	if amount, err := parseAmount(text); err == nil && amount == 0 {
		a.fail("--fee-limit", text, "must be more than zero")
	}
	return text
}

// paymentLimit is nil if none was given. A payment can be held to no fee at all.
func (a *amounts) paymentLimit(text string) *int64 {
	if text == "" {
		return nil
	}
	return new(a.msat("--fee-limit", text))
}

// optionalMsat reads the AMOUNT of an invoice. It refuses zero, which the node would take for one that was left out.
func (a *amounts) optionalMsat(args []string) int64 {
	amount := a.msat("AMOUNT", optional(args))
	if len(args) > 0 && amount == 0 {
		a.fail("AMOUNT", args[0], "must be more than zero, or be left out")
	}
	return amount
}

// satOrAll also takes the word "all".
func (a *amounts) satOrAll(name, text string) (amount int64, all bool) {
	if text == "all" {
		return 0, true
	}
	return a.sat(name, text), false
}
