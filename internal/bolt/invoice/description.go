package invoice

import (
	"errors"
	"fmt"
	"unicode"
	"unicode/utf8"
)

// CheckDescription says what keeps a text out of an invoice. The error continues a sentence about it.
//
// BOLT 1 has readers refuse characters that could make a text look like another, so we write none. We allow
// unassigned ones, which are mostly emoji that are newer than our tables.
func CheckDescription(text string) error {
	switch {
	case len(text) > MaxDescription:
		return fmt.Errorf("is longer than %d bytes", MaxDescription)
	case !utf8.ValidString(text):
		return errors.New("is not UTF-8")
	}
	for _, r := range text {
		if unicode.In(r, unicode.Cc, unicode.Cf, unicode.Co, unicode.Zl, unicode.Zp) {
			return fmt.Errorf("has %U, and BOLT 11 allows no line break, tab, or other control, format or private-use character", r)
		}
	}
	return nil
}
