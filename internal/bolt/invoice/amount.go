package invoice

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"harborlane.example/spliced/internal/base/ln"
)

// units are the multipliers, largest first. The last one, "p", is a tenth of a millisatoshi, so its
// numbers must end in a zero.
var units = []struct {
	suffix string
	size   ln.Msat
}{{"", 1e11}, {"m", 1e8}, {"u", 1e5}, {"n", 1e2}, {"0p", 1}}

func formatAmount(amount ln.Msat) string {
	for _, unit := range units {
		if amount != 0 && amount%unit.size == 0 {
			return strconv.FormatInt(int64(amount/unit.size), 10) + unit.suffix
		}
	}
	return ""
}

func parseAmount(text string) (ln.Msat, error) {
	if text == "" {
		return 0, nil
	}
	for _, unit := range units {
		digits, ok := strings.CutSuffix(text, unit.suffix)
		n, err := strconv.ParseUint(digits, 10, 64)
		if !ok || errors.Is(err, strconv.ErrSyntax) {
			continue
		}
		if n == 0 || n > uint64(ln.MaxMoney.Msat()/unit.size) {
			return 0, fmt.Errorf("amount %q is not between 1 msat and 21 million bitcoin", text)
		}
		return ln.Msat(n) * unit.size, nil
	}
	return 0, fmt.Errorf("amount %q is not a whole number of millisatoshis with a multiplier of m, u, n or p", text)
}
